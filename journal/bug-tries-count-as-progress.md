# Other runs' tasks and doomed tries restarted a stuck run's hour

**Found by** an independent tester (a model).

**How it showed.** A run whose input machine was gone never gave up while any other run had a task once an hour. On a dead store, each new leader or a second run did the same.

**Cause.** Any load of another run counted as waiting for a slot. A new leader also took a task's first try for computing.

**Fix.** Other runs' load counts only while this run has a task that waits for a slot, and none that lacks a machine. That must last for 65 s. In a run's first 65 s under a leader, only a finished task or round is progress.

**Test.** Two tests in `StandstillTest`.

A run on a dead store is still kept alive by other runs that hold all slots for over 65 s at a time, or by a new leader whose first tries of its tasks take longer than that.
