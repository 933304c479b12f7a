# Planning that ends

## The problem

Ten views that each use a column three times in a `CASE` took 19 s to explain, a chain of 300 views overflowed the stack,
and neither a cancellation nor a deadline stopped either. To find their kind, 15 chains were written (`Chain` in the tests), each
repeating one shape of view. At 40 views, five were not planned after 15 s. At 300, with those mended, six made steps nested more than 500
deep as JSON.

## What grew

| Where | Why | Bound |
|---|---|---|
| Moving a filter through a projection | The limit was 10,000 more nodes at *each* projection | It stays small, or repeats no definition; and is not deep (`Growth`) |
| A view's filter from its readers | The OR of what each wants, which includes what their readers want | 64 nodes |
| Estimates | Every column was traced to an expression over its file | 100 more nodes, and 50 filters; past that, guesses |
| Distinct keys of a union | Each branch asked the union below it again | Remembered |
| Rescanning a cheap view | Two copies of a view with two copies of a view | 50 operators |
| The gap check | Each union doubled the ways by which a number arrives | Ways that end alike are one; at most 32 |
| Inlined views, steps of a stage, steps that a task nests | No limit to depth | 100, 50 and 100 operators; the rest is held between steps |
| DuckDB's own binder | `a + a AS b, b + b AS c`: 16 such aliases are 69 MB of plan | Refused above 32 MiB, and 500 bytes for each character |

Literals do not count as nodes, so a long `IN` list still moves. The plans of the settlement job (5 million events) and
of TPC-H (scale 0.2) on 8 workers are, line for line, those of 0.2.0.

## What failed

- **One limit of 300 nodes for any expression.** It ended the doubling, but each of a chain's filters then grew to 300
  nodes before it stopped: 2 MB of plan for 40 views. With 64, and no limit where nothing is repeated, 1,990 such views have 14 MB.
- **"Repeats no definition" for estimates too.** With `a + v AS a, a - v AS v` each column is used once, and yet both
  double, since their definitions share all that is below. A filter stops at its first repeat, but an estimate starts anew at each view.
- Sharing subexpressions, so that nothing is copied, was not built. Every walk over an expression would have to remember what it has seen, and the
  SQL for DuckDB would still be written out in full.

## The stack, and stopping

Rules recurse over operators and through views. Rather than make each iterative, planning has a thread with a stack of 1 GiB, of which only
the part in use takes memory; binding needed such a thread already. The caller watches the submission, and leaves at once. The
work ends at its next `mapInputs` or `mapOperands`, which every rule passes, and a query in DuckDB is cancelled. An interrupt would also have closed any
channel that the thread was reading.

A plan gets 3 s whatever its deadline, since a run that reaches the ledger can say what it waited for.

## Measured

Single runs of the commands, on a machine that was busy with other work, over 200,000 rows. The mixed chain has a projection, a window,
a join and a dedup in turn.

| Pipeline | `explain`, 0.2.0 | `explain` | `run`, 2 workers of 800 MiB |
|---|---|---|---|
| 10 views with a `CASE` | 18.9 s | 1.9 s | 3.9 s |
| 300 mixed views | Stack overflow | 5.0 s | 7.2 s |
| 1,998 mixed views | Stack overflow | 18.2 s | 34.0 s |
| The same with `--deadline 4s` | | | Fails after 4.7 s |

Cutting stages is still quadratic or worse. With 1,990 views forced onto several tasks, eight of ten chains were planned in 12 to 38 s, and those of
windows and of unions not in 50 s. Unions were then mended in part: 900 take 20 s.

## The limits in 0.17.0

| What | At most |
|---|---|
| Characters in the file | 1,000,000 |
| Statements | 2,000 |
| CTEs in a statement | 1,000 |
| Grouping sets in a GROUP BY | 1,024 |
| Nested brackets | 100 |
| Depth of an expression, such as the terms of `a + b + ...` | 200 |
| Nested operators in a statement, such as joins, filters and projections | 200 |
| Time to bind a statement, or to compute a path or an option of `read_parquet` or `read_csv` | 30 s |
| A statement with its macros and aliases written out | About 100,000 terms |
| Memory to bind a statement, in a process beside the coordinator's | 3 GiB, and 4 KiB for each character of the file; twice that for all statements (on Linux) |
| Processor time of that process for a statement | 30 s, and 1 s for each 1,000 characters of the file |
| The bound pipeline | 128 MiB, and 100 bytes for each character |
| Operators in the pipeline, of which a statement or a grouping set takes about five | 50,000 |
| Operators in its plan, where those after a `UNION ALL` or grouping sets can be copied for each branch | 100,000, with 4,000,000 columns and terms |
| Processor time of the leader to plan it | 5 minutes |
| The leader's memory, for all pipelines that it plans at once | Two thirds of its heap of 4 GiB |
| Partitions of a table in one run | 2,000 |
| Series | 100,000 outside projects and 10,000 in each project, each with a name of up to 200 bytes |

Lists of `AND`, `OR`, `IN`, `WHEN`, `UNION ALL` and CTEs do not count as nesting.
`explain` also makes the naive plan, which can be the larger one. `reckon reference` refuses a pipeline that a run refuses for the time or memory of binding.

Groups and partitions that do not fit are sorted on disk. Some things must still fit in one slot's memory. If one does not, the run fails with an error that names the call:

- One value of a `list` or `string_agg`, which can have some tens of megabytes on a worker of 2 GiB.
- One frame of a sliding `count(DISTINCT)`, or of an aggregate with an `ORDER BY` of its own.
- One group of an `entropy`, or of a quantile that is `DISTINCT`, descending, of intervals or nested values, or a `quantile_cont` of anything but integers and DOUBLE. That is a few million rows on a worker of 1 GiB.
- One partition of a `histogram`, `entropy`, `max(x, 3)` or another `DISTINCT` call over frames.

A window goes through each row's frame anew for an aggregate with an `ORDER BY` of its own, for `DISTINCT` with `EXCLUDE`, for `DISTINCT` lists,
statistics and sums of DOUBLE over a sliding frame, and for a `mode` with `EXCLUDE`, or of DOUBLE over a `RANGE`. Frames of over some 10,000 rows then take minutes or hours.
A window with `entropy` or an estimate such as `approx_top_k` takes a query for each partition, which costs some milliseconds.

`(a, (b, c)) IN (subquery)`, with a row inside the row, compares each row that has a NULL with all of the other side's, if it
stands under `NOT` or `OR` or in a select list. With many NULLs on large inputs, write `(a, b, c)`.
