# A link named `day=latest` was billed twice

**Found by** an independent tester (a model).

**How it showed.** The files of the latest day counted once under each folder.

**Cause.** Two paths to one file were taken for two files if their folders had other keys.

**Fix.** `Links` keeps one path for each file, and refuses a second one that gives a key another value.

**Test.** `CopiesTest`, where `night=2` links to `night=1`.
