# A folder that missed a recovery never caught up

**Found by** an independent tester (a model).

**How it showed.** All folders were restored to Monday and recovered. One was then restored to Tuesday, and one more restart stopped the ledger.

**Cause.** A recovery that forced no majority kept the id, so two histories shared terms and indexes.

**Fix.** Every recovery that finds the ledger behind its warehouse gives it a new id. A member with the old one sets its log aside.

**Test.** `RestoresTest.aLedgerThatHadGoneBackGetsANewId...`.
