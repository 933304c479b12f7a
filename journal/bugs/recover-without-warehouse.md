# `recover` on an unmounted warehouse started the invoices at 1

**Found by** an independent tester (a model).

**How it showed.** All coordinators had lost their folders, and the warehouse's mount was not back. `recover` said "in step".

**Cause.** Any ledger without a warehouse founded one, also a ledger that had just been forced out of empty folders.

**Fix.** Only a leader whose folder was made by `init` founds a warehouse. `init` on an unmounted warehouse cannot be told from
a new cluster, but a `recover` after it can: it refuses a warehouse that holds nothing but this ledger's founding entry.
`--accept-loss` overrides both. If ledger and warehouse both come from an older backup, nothing is left that knows the later numbers.
So `recover` prints where each series stands, and the runbook says how to use up those that were lost.
Likewise a run's record of its input is no longer written under a mount point whose warehouse has gone, where it would be lost.

**Test.** `CustodyTest.ledgerThatWasLostFoundsNoWarehouseUnlessTheLossIsAccepted`, `WarehouseContract.recordIsNotWrittenWhereTheWarehouseHasGone`.
