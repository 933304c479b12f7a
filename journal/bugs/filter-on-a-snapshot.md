# A filter on a snapshot skipped files by another column

An independent tester (a model) found it. Rows were lost after a rename.

**Cause.** The library binds names to the newest schema.

**Fix.** Only columns with the same id and type in both schemas skip files.

**Test.** `PinnedSnapshotCases.aFilterOnASnapshotMeansTheColumnThatHadTheNameThen`.
