# A loss that was accepted long ago stopped every later recovery

**Found by** an independent tester (a model).

**How it showed.** A backup had Tuesday's folder and not its entry, and was restored with `--accept-loss` under a ledger that had survived. When that ledger was lost later,
`recover` refused the whole warehouse, since "the logbook ends before run 'tuesday'".

**Cause.** Any manifest without an entry counted as a lost end, and a recovery entered only the runs that had no manifest either.

**Fix.** A run lies beyond the logbook only if it was committed after the last entered one, which also mends warehouses that are in this state already. A recovery
enters such runs. Entering every run without an entry would have moved one from the middle of the history to its end.

The same tester found the converse. A logbook that ended before an earlier recovery passed, since only runs of its last writer counted. Runs are now compared by their turns, which
go on from ledger to ledger. Void runs do not count, since their turns are given out again; another tester found that.

**Wrong guess.** The first test billed runs without a recorded profile, which the rule exempts, so it would have passed without the fix.

**Test.** `RestoresTest.aLostEndThatASurvivingLedger...` and `.soDoesOneThatEndsBefore...`.
