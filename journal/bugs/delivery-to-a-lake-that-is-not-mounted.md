# A delivery to a lake that was not mounted was confirmed and lost

- **Found by** an independent tester (a model).
- **How it showed.** The command made the table's folders on its own disk, committed, and exited 0. The table could not be read any more.
- **Cause.** A table without a snapshot has no file that a commit must read.
- **Fix.** The table's metadata file must be there for this process.
- **Test.** `LakeTargetTest.aLakeWhoseFilesAreElsewhereIsRefused`. The tests' catalog now writes that file, as real ones do.
