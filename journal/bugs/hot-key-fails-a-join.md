# One large key on a join's right side failed the run for memory

- **Found by** an independent tester (a model).
- **How it showed.** A `LEFT JOIN` with a condition failed when one key had 70% of 8 million rows. So did a join on four currencies that a misjudged `HAVING` had sent to one task.
- **Cause.** Such joins, and any that outgrew the heap, went whole to DuckDB, which cannot spill the rows of one key.
- **Fix.** DuckDB gets only a right side that fits the task's `JoinRoom`. `SqlJoin` splits a larger one by key into 16 parts on disk, up to three times. `ChunkedJoin` takes what is left: all left rows, numbered, meet one chunk of right rows after another, and a bit for each says whether it had a match or a NULL mark. DuckDB still judges every key and condition, so no kind of join is written a second time.
- **Why not in the planner.** Better estimates would mend these two plans, but no sample shows a computed key.
- **Cost.** A join that DuckDB runs no longer shares a query with its neighbours, and its right side passes through the heap. A join without a key to split by, such as `IN` under `NOT`, reads its left side once for each chunk. Parts go through Reckon's own scratch files, and not DuckDB's slower encrypted ones.
- **Test.** `LargeJoinsTest`. Random pipelines also ran with a room of 3 KB.
