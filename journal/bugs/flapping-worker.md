# A worker's flapping link used up another task's attempts

- **Found by** an independent tester (a model).
- **How it showed.** After 24 short breaks in an idle worker's link, the run gave up on a task that had finished before the first.
- **Cause.** Each break had the worker's output made again, and its return cancelled that attempt. Those attempts counted towards the limit.
- **Fix.** An attempt that is overtaken does not count. A task that is lost twice avoids the worker that it was last lost with.
- **Test.** `UnfitMachinesTest.aWorkerWhoseLinkToTheLeaderKeepsBreakingUsesUpNoTasksAttempts`; another there shows that a task which ends its workers still fails.
