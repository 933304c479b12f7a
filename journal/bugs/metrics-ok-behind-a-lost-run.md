# The metrics said that runs can be published, while all waited for `void`

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A committed run had lost its staged files and its input, and held up every later night. `reckon_warehouse_ok` was 1, so no alert fired.
`reckon_series_last`, "the last published number", counted that run's numbers.

**Cause.** The warehouse's `problem` in the status, from which the gauge comes, knew only of the warehouse itself.

**Fix.** It now also names a run that holds up publication. The second gauge was right, and its help was wrong: those numbers are used, and `status` shows them too.

**Test.** `LostStagingTest.runThatCannotBeMadeAgainIsMadeVoidForAllToSeeAndKeepsItsNumbers`, which failed before.

The same tester read that the systemd units kept the default start limit, so that five quick failures at boot would stop a node for good. They now switch it off.
That was not tried under systemd, and has no test.
