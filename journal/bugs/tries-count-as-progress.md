# Other runs' tasks and doomed tries restarted a stuck run's hour

**Found by** an independent tester (a model).

**How it showed.** A run whose input machine was gone never gave up while any other run had a task once an hour. On a dead store, each new leader or a second run did the same.

**Cause.** Any load of another run counted as waiting for a slot. A new leader also took a task's first try for computing.

**Fix.** Other runs' load counts only while this run has a task that waits for a slot, and none that lacks a machine. That must last for 65 s. In a run's first 65 s under a leader, only a finished task or round is progress.

**Test.** Two tests in `StandstillTest`.

Later, a long wait for slots came to stop the hour, where it had started it again (`StandstillTest.aRunOnADeadStoreGivesUpThoughAnotherFillsAllSlots`). Letting it run on
would fail a queued run for one throttled try. The ledger notes only one time, so a new leader still counts from the last such wait (`CostlyFaultsTest`).
