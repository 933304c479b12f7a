# A stall during `coordinator recover` split the ledger

**Found by** an independent tester (a model), whose load met it unaided.

**How it showed.** Two of three folders were empty, and the third coordinator stalled just after it had sent its snapshot. The recovery succeeded and all were ready.
The next restart of the leader stopped the ledger, with all three running.

**Cause.** Once forced, any majority of answers would do. So the other two joined without the one that had the log, and elected a shorter one. It had been there when
the recovery began, so it was no absentee and kept its longer log, with which it voted and took no entry.

**Fix.** A forced member goes on only without the absentees. It waits for any other, or for a second `recover`, which makes that one an absentee.

**Cost.** If a coordinator dies in the seconds of a recovery, the command may have to be repeated.

**Test.** `RestartRuleTest.aRecoveryGoesOnOnlyWithoutThoseWhoWereAbsentFromIt`.
