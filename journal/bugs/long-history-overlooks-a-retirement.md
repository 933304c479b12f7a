# A restored ledger with a long history overlooked a retirement

**Found by** an independent tester (a model).

**How it showed.** With over 64 runs, folders that lacked only a `retire` passed for current until the first audit, and called that night missing.

**Cause.** The quick survey read nothing of keys that the ledger knew, and a retirement has no entry in the logbook.

**Fix.** It also lists the records of retirements, and reads those that the ledger lacks. That is one more listing for a new leader.

**Test.** `RestoresTest.aLedgerWithALongHistory...`.
