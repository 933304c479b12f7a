# A run was committed long after its deadline

**Found by** an independent tester (a model).

**How it showed.** Both followers died as the last task ended. When they came back, 10 s after the deadline, the run was published.

**Cause.** The leader appended the commit to its own log without a majority, and such an entry counts whenever it is replicated.

**Fix.** Before each try at the commit of a run with a deadline, the leader has a `NoOp` committed, and then looks at the clock. It costs
such a run one entry.

**What no design can fix.** If the majority goes away between that entry and the commit, a matter of milliseconds, the commit still
counts when it is back. A later leader cannot tell such an entry from one that was committed in time and told to a client,
and a further confirming entry would only have the same gap.

**Test.** `CommitDeadlineTest`.
