# A cancelled task kept its slot for hours

**Found by** an independent tester (a model).

**How it showed.** Two minutes after a run with `count(DISTINCT x) OVER (... EXCLUDE CURRENT ROW)` was cancelled, a count on the same worker
had not begun.

**Cause.** DuckDB looks for an interrupt between chunks, and here each row of a chunk goes through a million others. No thread can be
stopped from outside.

**Fix.** A task is stuck once it has used ten seconds of processor time after its run's end. The worker then starts again by `execv`, as
soon as no run is open or all its slots are stuck. Its process id stays, so a local cluster, systemd and a container need no change. On a
system other than Linux it exits with 1.

**Test.** `HeavyRunsTest.aCancelledTaskThatDuckDbCannotInterruptGivesUpItsSlot` and `StuckTasksTest`.

Two other ways were rejected. A new slot beside the stuck one leaks a core and its memory. A child process for such windows costs each of
them a start, and covers only the forms that we know. We first took `levenshtein` of two long texts for another such form, but it can be
interrupted.

**Cost.** If all slots are stuck, the open runs lose what the worker held, as at any restart. A task that hangs without computing, as on a
dead mount, still keeps its slot.
