# A task that hung on one machine held its run for ever

A task that uses no processor time is now [reported by its worker](../waiting.md#tasks-that-hang).

- **Found by** a developer (a model), in the simulator, while looking at tasks that hang everywhere.
- **How it showed.** All tasks of one machine stopped making progress, as behind a hung mount, while its heartbeats went on. In 13 of 36 kinds of cluster and plan some nights never ended, though a sound machine was idle.
- **Cause.** A task got one copy, on the first idle worker. That could be on the same machine. And a worker that was known to be slow got no copy, even if it was the only one left.
- **Fix.** Once all attempts of a task are on one machine and a minute overdue, any idle worker of another machine gets a copy. All 360 of those nights now end. Nothing is cancelled, so a long task loses no work.
- **Cost.** A task that is only long may hold three slots instead of two.
- **Tests.** `UnfitMachinesTest.aMachineOnWhichTasksHangLeavesThemToTheOther` and `aTaskThatIsLongEverywhereEndsAndLeavesWorkersFree`. It has not been tried on real processes.

## On two machines

With the first attempt and its copy on two such machines, 0.7.0 still waited for ever beside a third. Each further machine now gets a copy after 30 times the last wait: 30 minutes, then 15 hours.
So a task that is only long holds one more slot from its second half hour on. `UnfitMachinesTest.twoMachinesOnWhichTasksHangLeaveThemToAThird` failed in three of five cases before.

## Still open: a task that hangs everywhere

`CostlyFaultsTest.aRunWhoseTaskHangsWhereverItRunsEnds` is expected to fail. These were weighed, and not built:

| Way | Why not |
|---|---|
| Fail a task after some time | A recursive query that ends after a day and one that never ends look alike until then. The test's own task is such a one: it is sound, and a billion times slower. Only the user knows the limit, which is `--deadline`. |
| Fail a task that uses no processor | It misses the endless query, and fails a night whose mount would have come back. |
| A copy each minute | An endless query would take every slot of a small cluster, and stop all other runs. |
| Move the copy from machine to machine | It may throw away the only sound attempt of a long task. |
