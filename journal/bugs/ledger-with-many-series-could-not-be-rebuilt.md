# A ledger with many series could not be rebuilt

**Found by** an independent tester (a model).

**How it showed.** With 25,000 series and 61 runs, `recover` ran out of a heap of 512 MiB in which the cluster had served them well.

**Cause.** Every entry and every receipt lists all series, and a recovery held several readings of all of them.

**Fix.** A reading folds the series as it goes, and keeps of a receipt only the series that its run drew from. Readings share equal receipts, so what
a recovery holds grows with the numbers that runs drew, as the ledger does. Sixteen files are still parsed at once.

**Cost.** A manifest that a recovery writes from an entry names only its own series. The files themselves are as large as before.

**Test.** `PartialBackupsTest` holds what a reading keeps, and that a series which only manifests know survives. The tester's case at full size is not in the suite.
