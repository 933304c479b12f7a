# A window's `entropy` and estimates differed between plans

A review of 0.9.0 (by a model) listed it. The manual had made an exception of it, and a test allowed a difference.

**Cause.** DuckDB combines them in a tree over all rows of a query, so the other partitions of a task, or the cut of a hot one, changed the
result.

**Fix.** The planner keeps such a window's partitions whole, and `KeyedQuery` gives each a query of its own. That costs some milliseconds
for each partition. No result follows the plan any more, so plans with window statistics may now be revised too.

**Test.** `WindowsAndGroupsTest.noPlanChangesAFramesEntropyOrEstimate`.

**Wrong guesses.** An order inside the call would also fix the result, but then each frame is computed anew, in the square of the rows.
