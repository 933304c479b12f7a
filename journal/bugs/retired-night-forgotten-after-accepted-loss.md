# A retired night could be billed again after a loss was accepted

**Found by** an independent tester (a model).

**How it showed.** An older backup of the warehouse was restored, and `recover --accept-loss` returned. The ledger was lost within the next seconds, and the one that was rebuilt
did not know a night that had been published and retired since the backup.

**Cause.** Such a run's record came back only with the next routine audit.

**Fix.** A recovery ends with an audit. That costs one more reading of every manifest.

**Test.** `CustodyTest.runThatWasRetiredSinceTheBackupHasItsRecordOnceTheLossIsAccepted`.
