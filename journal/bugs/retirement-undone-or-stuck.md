# A retired run came back with a backup, and a full warehouse could retire nothing

**Found by** an independent tester (a model).

**How it showed.** After a restore the run's files were back, and `retire` claimed to delete them. On a full disk `retire` waited for
ever, and after a restart even `output` was refused.

**Cause.** Nothing compared a retired run with the warehouse again. The record of a retirement is written before the files go, and
a leader did nothing before it had written a probe.

**Fix.** Each audit, and a repeated `retire`, retires again what the ledger calls retired or void and the warehouse does not. A logbook entry for
each retirement would only have stopped billing and asked for `--accept-loss`, and needs room too. On a full disk the files go first, by a rename that
needs no new folder. The probe now guards admission alone.

**Test.** `CustodyTest.retiredRunThatABackupBringsBackIsRetiredAgain`, `.warehouseThatTakesNoWritesIsStillInStep`, `FolderWarehouseTest.retirementMakesRoomOnAFullDisk`.
