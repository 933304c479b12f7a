# A copy of a local cluster answered for its original

**Found by** an independent tester (a model).

**How it showed.** `retire --cluster COPY` deleted the original's run, and a night for the stopped original was billed in the running copy.

**Cause.** A copy has the same ports and token.

**Fix.** A client that was given a folder asks each coordinator for its own folder first, and again after a broken connection.
`cluster start` does so too, or the copy's nodes would join the original. It costs one request on loopback.

**Test.** `LocalClusterGuardsTest.copyOfTheFolderIsNeitherAnsweredNorStartedWhileTheOriginalRuns`.
