Superseded by [billing once by declaration](../billed-once.md).

# A new row with a NULL in its key was refused every night

**Found by** an independent tester (a model), in the fix of [the lookups that missed](lookups-that-missed-unchecked.md). No release had it.

**How it showed.** A pipeline left out its bills by `(depot, ticket)`. Each night with a new row that had no ticket was refused, and the advice to
join by `IS NOT DISTINCT FROM` would have dropped such rows unbilled.

**Cause.** The check took `('north', NULL)` for a repeat whatever the other columns said. I had thought that the reader offers only its declared columns.

**Fix.** A repeated key with a NULL refuses the run only if its sample also shares a row with a run that it leaves out. That advice is gone. This rule [was replaced](null-key-judged-by-samples.md).

**What lost.** My first fix compared such rows in all their columns. A second tester (a model) showed that every later night then failed once a column that the pipeline
never reads had been empty, text or absent on one night.

**Cost,** while that rule held: nights that overlapped and always had such rows were refused, and samples missed small overlaps.

**Test.** `LeavingOutTest.aColumnOfEarlierBillsThatNothingReadsMayHaveAnyType`, written with the fix; the tester's script failed before it. The other test went with the rule.
