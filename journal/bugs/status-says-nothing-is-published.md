# Status said "Nothing can be published" while unrelated runs were published

**Found by** an independent tester (a model), as a lead.

**How it showed.** One committed run had lost its files and waited for `void`. An operator who believed the line would hold back or bill elsewhere nights that were in fact going through.

**Cause.** The line is older than [the passing of a stuck run](../passing-a-stuck-run.md), and stood before every problem of the warehouse.

**Fix.** The status tells whether ledger and warehouse are `in_step`. Only if they are not does it say that nothing can be published. Any other problem begins with "Publishing is held up", since a failed
request does not tell whether it concerns one run's place or the whole store. `problem` and the gauge `warehouse_ok` are as before, so alerts still fire.

**Test.** `LostStagingTest.runThatCannotBeMadeAgainIsMadeVoidForAllToSeeAndLeavesNoGap`, which failed before. `WarehouseIdentityTest` has the other line.
