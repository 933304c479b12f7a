# The advised `index forget` lacked its project

**Found by** an independent tester (a model).

**How it showed.** A project's night that missed claims advised `index forget billed --run acme/night-1`, which was refused.

**Cause.** The worker that misses them knows only the index's short name.

**Fix.** As in `index adopt`, the named run tells the project. A project's own token must still write `acme/billed`.

**Test.** `BackupStoriesTest` runs the advice as it is printed.
