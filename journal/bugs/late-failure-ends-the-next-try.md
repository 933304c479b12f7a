# A failure that came late or twice ended a later execution

**Found by** an independent tester (a model), who read it.

**How it showed.** Only in process, with the real steps of the commit and the real rules of the ledger. A try to make a run again failed, the answer to that step was lost, and its repeat ended the next try.
And a backfill that had lost its turn to a higher run was failed by an error of the execution that it had left. We did not bring either about on real processes: the first needs an entry that
takes over 10 s within one term, and the second a few milliseconds between the scheduler and the ledger.

**Cause.** `Command.Fail` named no execution, unlike every other step of one. No rows or numbers were at stake. But a run that is sent back frees the files that it reads for deletion, so its late error can be one that no
turn of it would have had.

**Fix.** The step names its execution, and the ledger refuses it in any other. A deadline, a standstill and a recovery still end whichever there is.

The scheduler's host had to follow. It kept a failing run from starting until the run had left the ledger's open ones, so a refused failure would have held the run for ever. It now forgets a failure once the execution has changed.

**Cost.** None. Commands are not stored.

**Test.** `StepsTest.aFailureThatIsRepeated...` and `.aRunThatHasLostItsTurn...`. No test reaches that moment in the host.
