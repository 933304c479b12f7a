# One large group of an ordered aggregate failed for memory (partly open)

- **Found by** the project's own list of limits.
- **How it showed.** `sum(x ORDER BY id)` and `approx_quantile` failed at 2 million rows on a worker of 700m, though the result is one number.
- **Cause.** DuckDB holds a copy of the group for each call with an order, and cannot spill it.
- **Fix.** Only after that has failed, `OneGroup` makes the calls one at a time. It sorts the rows in a query of its own, which spills, and gives them to the call without its order. That is done for the functions that gave the same bits both ways on 300,000 rows. `entropy` did not.
- **Cost.** Such a group is tried whole first, and then sorted once for each call. The input of an ordered aggregate without `GROUP BY` now passes through the heap or a scratch file, as that of one with keys did.
- **Test.** `LargeGroupsTest.oneGroupThatDoesNotFitIsSortedForEachCall`

One group on a real worker of 2g, on a busy machine. Each result equals stock DuckDB's.

| Call | Rows | 0.6.0 | Now |
|---|---|---|---|
| A sum and an `approx_quantile`, ordered by text | 12 million | fails | 69 s |
| A `list` of BIGINT, ordered by text | 4 and 6 million | fails at 4 | 11 and 20 s |
| `string_agg` of 32 characters | 2 million | fails | 4 s |
| `string_agg` or `list` of 32 characters | 4 million | fails | fails |

The last row is open, and `WindowsAndGroupsTest.aLargeGroupAndWindowsOverWideRowsSpill` shows it. Without any order DuckDB still needs over three times a list's size to build it.
Joining pieces in Java was not built: such a value is copied whole on its way, and would put the heap of other runs' tasks at risk.

A build that always took the new way ran the random pipelines and five other suites, and gave no wrong row. One seed, whose tasks are starved of memory on purpose, ended in the way's own refusal.

## A lead that did not repeat

A tester's pipeline of ASOF joins, windows and ordered aggregates had once run out of memory on workers of 700m under faults. Before this fix it ran 14 times without faults, on up to 2.3 million rows,
with one and two slots, both plans and each rule off in turn, seven at a time. It also ran four times under random faults. All were published.

## Later: only one value or one frame must fit

| What failed | Now |
|---|---|
| One group of a `DISTINCT` call, or of an ordered aggregate outside a list of fifteen | `OneGroup` takes all but `entropy`. Java makes the rows distinct and sorts them on disk, in place of DuckDB's encrypted spill. |
| An ordered aggregate over frames of hundreds, of which DuckDB holds 2,048 at once | After that has failed, `FramesAsGroups` makes each different frame a group of an ordinary aggregate, which is split by key until it fits. |
| A sliding `count(DISTINCT)`, at 45 bytes a row of its partition | If that does not fit, `SlidingDistincts` reads the sorted rows twice from disk, as they enter and as they leave, and holds one frame's values. |
| A sliding `mode`, in quadratic time | `FrameModes` keeps a tournament of the values by count and first row. |

A list that is larger than a third of the slot's heap stays a limit, since it is one value and is copied on its way. Its error now names the call, the group's rows and a way on.
Like any shortage it is tried on one more worker, which may have more memory.
