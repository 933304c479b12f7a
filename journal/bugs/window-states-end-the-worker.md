# A window whose states did not fit ended the worker's process

- **Found by** a developer (a model), from the suspicion that [an earlier abort](window-sum-follows-the-plan.md) could come with DuckDB's own functions too.
- **How it showed.** 24 calls of `max(x, 2)` over sliding frames of a million rows ended the JVM with `terminate called`, on a worker of 600 MiB. Each retry would end another worker.
- **Cause.** When DuckDB finds no room for a tree of states, it destroys states that it never made, and throws in a destructor. Of 23 calls tried, that hit `histogram`, `entropy`, `approx_top_k`, `reservoir_quantile`, and `max` and `arg_max` with a count. The earlier tries had used `min` of text, `arg_max` and `list`, which fail cleanly.
- **Fix.** `FrameTrees` puts such calls first, since DuckDB builds the trees in that order and the others fail cleanly. It estimates their trees. Above three quarters of the slot's DuckDB, `KeyedQuery` splits the rows by key. If one partition is still too large, the task fails for memory.
- **Test.** `LargeGroupsTest.framesWhoseStatesDoNotFitFailTheTaskAndNotTheWorker`, which ended the JVM before.
- **Cost.** Such a window's rows are held once more. A partition whose trees take between three quarters and all of the memory now fails, where it may have passed.

The first version guessed 24 bytes for a state of `entropy`, which has about 160, and counted the other calls at one size. Both still aborted near the limit. The sizes are now
measured, from the number of rows at which 30 calls stop fitting into 16 MiB.

The guard is an estimate, and does not reach a statement that runs whole, whose windows Reckon does not plan (`WindowAbortTest`). Only a change in DuckDB ends the abort for certain. These were weighed for such a statement, and not built:

| Way | Why not |
|---|---|
| Hold the rows of its tables against the memory | It refuses a statement that aggregates a large table before a small window, and misses one that makes its rows by a join. |
| Count the window's rows in its argument | The count covers all partitions and all rounds of a recursion, so it fails statements that run today. |
| Turn DuckDB's trees off (`debug_window_mode`) | Every running window of the statement then takes quadratic time. |

## Later: a process of its own

None of those ways was needed. A statement that runs whole and has a window now runs in a child process (`QueryProcess`), which asks the task for its input a page at a time.
If DuckDB ends that process, the task fails for memory, and says to move the windows into views. The rule reads only whether the statement has an `OVER`, so it needs no list of
functions and no estimate. It costs such a statement the start of a JVM, whose own memory is outside the worker's limit. Planned windows keep the estimate.
The test is `LargeGroupsTest.framesThatDoNotFitInAStatementThatRunsWholeFailOnlyTheTask`, in which DuckDB does abort.
