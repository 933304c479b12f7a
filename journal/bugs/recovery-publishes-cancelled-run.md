# A recovery from a former leader's log published a cancelled run

**Found by** an independent tester (a model), as a lead, and confirmed with copies of one coordinator's folder.

**How it showed.** A leader appends a commit and is cut off. Its successor never gets the entry, and cancels the run, or fails it at its deadline. Then
the majority's disks are lost. `coordinator recover` went on from the former leader's log, and published the run.

**Cause.** A failure left nothing in the warehouse. This was first argued to be beyond mending, because only an entry in the logbook for each term was considered.

**Fix.** The leader writes `.reckon/failed-RUN_ID` for each admitted run that has failed, and `cancel` waits up to 0.8 s for that. A ledger that has
such a run open, or committed without an entry, is behind its warehouse. Recovery fails the open one. For the committed one it refuses, and says to
recover from empty folders, since no stored change can move a series back. Its numbers were never shown, so the next night takes them.

The record is no entry of the logbook, so that it needs no new format and holds up no publication.

**Cost.** One small file for each failed run, for good, also for those that failed before the upgrade. One more listing in each audit.

**Left.** [A warehouse that took no writes meanwhile](../ledger-limits.md#a-recovery-from-a-former-leaders-log-publishes-a-cancelled-run).

**Tests.** `FormerLeadersLogTest.aRunThatTheLostMajorityCancelledIsNotPublished`, `CustodyTest.runThatWasCancelledDoesNotGoOnInAnOlderLedger`.

That test once tried `recover` until it passed. It now waits for the coordinator and requires the first `recover` to pass, which an independent checker (a model) found as strict.
