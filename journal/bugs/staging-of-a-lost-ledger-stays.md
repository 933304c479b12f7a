# The staged files of a run that was open when the ledger was lost stayed

- **Found by** an independent tester (a model).
- **How it showed.** After all coordinators' folders were lost and `coordinator recover` had run, the folder of the run that was open stayed in staging for good. It cost room, and no rows.
- **Cause.** The rebuilt ledger had never heard of that run's ledger, so it could not say that the run had failed.
- **Fix.** The logbook names every ledger that has had the warehouse. A run of one of those that the recovery did not learn is abandoned, and a folder's staging drops it. The leader makes sure
  after the listing that it still owns the warehouse, or a ledger that was fenced out would delete its successor's files.
- **Left on S3.** A published run's data lies under `PREFIX.data/RUN_ID/` too. While a backup is half restored, it looks exactly like an abandoned run's, so it stays.
- **Tests.** `CustodyTest.stagedFilesOfALostLedgersOpenRunAreRemovedAndThoseOfItsSuccessorAreNot`. `KnownWarehouseLimitsTest.onS3TheFilesOfALostLedgersOpenRunAreRemoved` is expected to fail.
  They replace a test whose run was of a ledger that had never had the warehouse. Such files stay, as they should.
