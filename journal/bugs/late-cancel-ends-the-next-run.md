# A late copy of a cancellation ended the key's next run

**Found by** an independent tester (a model).

**How it showed.** The network held the first try of `cancel`. The second succeeded, the key was submitted again, and the first then ended that run.

**Cause.** The route ignored the ticket.

**Fix.** The entry that cancels also records the ticket with the run that it met, or with none. A repeat gets that run.

**Test.** `TicketsTest.aLateCopyOfACancellation...`, `aCancellationThatFoundNothing...`, `RepeatedRequestsTest.aRepeatGetsItsFirstAnswer...`.
