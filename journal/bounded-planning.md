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
