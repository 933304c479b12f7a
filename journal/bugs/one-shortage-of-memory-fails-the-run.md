# One attempt that lacked memory failed the run, even a copy

- **Found by** the project's own list of limits.
- **How it showed.** A speculative copy on a smaller worker, or a task whose neighbour had filled the heap, ended a run that would have finished.
- **Cause.** `Retries` took a lack of memory for a property of the task.
- **Fix.** The task runs once more, on another machine if there is one. After two shortages it gets no new attempt or copy, and the run fails once none is left running. The second try is not alone on its worker: a slot's budget and DuckDB's limit would be the same.
- **Cost.** A task that fits nowhere fails the run after twice its time.
- **Tests.** `RecoveryTest.copiesThatLackMemoryLeaveTheTaskToItsFirstAttempt` and `onlyErrorsThatMayPassAreRetriedAndOnlyAFewTimes`
