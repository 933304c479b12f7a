# A leader that could not write refused submissions until it handed over

Superseded by [a slow store](../leader-and-a-slow-store.md).

**Found by** an independent tester (a model), as a lead.

**How it showed.** For the 15 s before such a leader hands over, `run` exited with 1 (422), though the other coordinators could write.

**Cause.** Admission checks that the warehouse takes writes, and took one coordinator's failure for the answer.

**Fix.** The submission waits until writes work again or the term ends, and its client then asks the next leader. It is refused as before if the disk
is full, if the leadership has gone round in vain, or after 25 s under one leader.

**Cost.** Where no coordinator can write, the first refusal comes after a round of the leadership, 45 s with three, and not at once.

**Test.** `RefusedWritesTest.leaderThatMayNotRetireARunNamesTheProblemAndHoldsASubmission`.

**Left.** A leader that may not even read the warehouse still refuses submissions until it hands over. No fix was tried. `RefusedWritesTest.leaderThatMayNotReadHoldsASubmission` is expected to fail.
