# The files of an open run stayed after a recovery from an older disk

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** The ledger was restored and recovered. The staging still had the files of a run that it had never heard of.

**Cause.** A run under one of the ledger's own ids counted as open until the log had grown past its position.

**Fix.** Only the present id protects a run. A recovery has fenced the earlier ones out.

**Left.** On S3 such files [stay](../limits-of-the-ledger.md).

**Test.** `CustodyTest.stagedFilesOfAnOpenRunThatARestoredLedger...`.
