Superseded by [billing once by declaration](../billed-once.md).

# An adjustment beside new rows was refused every night

**Found by** an independent tester (a model), on 0.6.0. 0.5.0 ran it.

**How it showed.** A pipeline billed new shipments by an anti join, and changed ones by `amount <> billed`. Each night with one adjustment was refused, since
"it would write rows that published/... has". So was a top-up with a window, if a report beside it had an anti join with the same reader.

**Cause.** `BilledAgain` took any repeated key for a miss, unless the source was compared and had no anti join anywhere in the pipeline.

**Fix.** Only the steps that the table is made from count (`Lookups`). Where one of them compares amounts, a key may repeat, and only the earlier rows that no lookup
can have found are searched: those outside every window, and those with a NULL in a key.

**What lost.** To require an equal amount too: a difference can equal what was billed, and among billions of rows some will.

**Test.** `LeavingOutTest.butAnAdjustmentBesideNewRowsIsNoMiss`; its four cases failed before.
