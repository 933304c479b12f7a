# A node that could read the warehouse, and not write to it, failed every run

**Found by** an independent tester (a model).

**How it showed.** The leader's mount turned read-only, or the store answered its writes with 403. It kept the leadership, each run failed
at its commit, and status named no problem. If its writes hung, the run waited for ever. One worker that got 403 failed every run that gave it a table.

**Cause.** Leader and workers tried a write once, and afterwards only read. A commit's first write, the record of the input, was outside
the watch for failures and hangs, whose probe only read too. A 403 counted as bad data, which ends a run at once.

**Fix.** Those steps of a commit are watched. When one fails, the leader tries a write, and if that fails too the run waits and the leadership
moves on. If it works, the refused step is tried once more, since the permission may just have returned. The probe for hangs writes. A worker whose upload is refused lets the task be tried elsewhere, and its gate tries a write again.

**Cost.** If no coordinator may write, a run now waits, with the problem in status, as it does for a store that is down. A full disk still fails it at once.

**Test.** `RefusedWritesTest`.
