# A correction without one of its tables could not be delivered table by table

- **Found by** an independent tester (a model).
- **How it showed.** A catalog without transactions refused every `--table`.
- **Cause.** The dropped table joined each commit, and could not be named.
- **Fix.** `--table` takes a table that only an earlier version has, and then empties only that.
- **Test.** `LakeTargetTest.aTableThatOnlyAnEarlierVersionHasGetsACommitOfItsOwn`.
