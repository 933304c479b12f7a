# Copies in another compression or spelling of a folder were billed twice

**Found by** an independent tester (a model).

**How it showed.** A file counted in both `day=4` and `day=04`, and a longer resend counted beside its compressed original.

**Cause.** Folders were compared as they are spelt, and starts by the stored sizes, which say nothing of a packed file.

**Fix.** Folders are compared by their values, and starts by their unpacked lengths.

**Test.** `CopiesTest.aLongerCopyIsRefusedHoweverItIsPacked` and `equalFilesOfOneRowBothCountOnlyIfTheyAreListed`.
