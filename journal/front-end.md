# The front end: DuckDB binds, we lower

## The problem

A pipeline must mean what it means on stock DuckDB, down to the type of a decimal product and the NULLs of `NOT IN`, and
the planner needs it as a typed tree that it can cut anywhere.

| Option | Evidence | Outcome |
|---|---|---|
| Calcite | Its defaults change the settlement job's result: integer division, padded CHAR, null order | Rejected |
| DuckDB's optimised plan | `json_serialize_plan(optimize := true)` often fails | Rejected |
| DuckDB's unoptimised plan | Bound, typed and decorrelated | Chosen |

That evidence is carried over from the library measurements made before this code. The rest was measured here. The
price is an internal format: the version is pinned, and an unknown node makes the statement run whole on one worker.

## What the plan lacks

- **Files and views.** It cannot hold `read_parquet`, and inlines a view at each use. Each gets an empty stand-in table.
  The stand-in's name is spliced into the user's text with the line breaks kept, so DuckDB's error positions are still
  lines of the file. The parser is asked only about `FROM 'x.parquet'`, which tokens cannot tell from a string.
- **`next_number`.** A macro vanishes when bound, so it expands to a marked call of `hash`. DuckDB copies the call
  wherever its alias is used, which would draw the numbers twice; equal calls are merged.
- **Order.** Our operators have none, but people write `list(x) FROM (... ORDER BY t)`. The sort columns travel along
  unseen and are handed to whatever shows order. The first version added a step for them to every output with an
  `UNNEST`; now only to one that a later statement mentions.
- **A way back.** Some bound calls are not valid input: `x[2:]` arrives with an empty list as its upper bound. So a
  statement with any unusual function is written back and bound again at admission, and runs whole if that fails. A
  surprise then costs speed instead of a failed task.

## Subqueries

DuckDB offers two shapes, and both were read for the same queries before choosing.

| Shape | Filters of the outer query | Equality subqueries |
|---|---|---|
| Delim joins (`delim_join_as_cte = false`) | Stay above the join, so sharing the outer rows would store a cross product | Always through the distinct outer values |
| Shared CTEs (the default) | Are pushed into the shared rows | Often direct joins |

The second won. It still sends many an `EXISTS` and every lateral `UNNEST` through the distinct outer values, storing
the outer rows and exchanging them twice. `Correlations` undoes that where the subquery works row by row, so TPC-H 4 and
21 are plain SEMI and ANTI joins. Queries 2, 17, 20 and 22 keep a shared step, whose keys cut down the inner table. The
shapes were compared as plans, not timed.

## Writing joins and windows back

DuckDB 2.0 accepts `JOIN BY (TYPE MARK)` and `(TYPE SINGLE)`, which looked like exact translations. Only the first is.

| Tried | Result | Used instead |
|---|---|---|
| MARK with keys only | Right, and a hash join | |
| MARK with any other condition | "Unsupported explicit MARK join conditions" | One correlated `max` over true, NULL and false |
| SINGLE `ON true` | **Returns every match, without an error** | A LEFT join against counted rows |
| SINGLE with an inequality only | Not implemented | A LEFT join, counted for each left row |

A window's ties cannot simply extend its `ORDER BY`: peers would stop being peers, changing `rank` and running sums.
Ranks keep the short order and positions take the long one. A call that needs both, such as `last_value`, has its RANGE
frame restated in rows.

## Time to bind

The settlement job (17 statements), 20 warm binds a run, on a 32-core machine that other builds kept at a load of 34.
The two versions ran alternately, twice.

| Version | Fastest | Median |
|---|---|---|
| A new database for each pipeline | 127 and 158 ms | 189 and 210 ms |
| One kept database, temporary stand-ins (1e8cd75) | 101 and 119 ms | 160 and 164 ms |

At a load of 18, without stand-ins for statements that nothing mentions, the median was about 150 ms. The first bind of a
process took 0.6 to 1.3 s. Passing the query as a parameter spent 12% of the samples in `prepare`; with a literal,
DuckDB's own parsing, binding and serialising are 41%, and the largest part. The wrong guess was that reading the JSON in
Java would dominate: it is under a tenth. A cache of plans was not built, since a job is bound once a night.

## How it was checked

- A corpus of about 170 pipelines and the 22 TPC-H queries are bound, written back, run on shuffled steps and compared
  with DuckDB's result, types included.
- That cannot see a fault that both sides share, so the corpus also ran once on DuckDB 1.5.1. 143 pipelines gave equal
  rows. The rest differed between the two DuckDB versions, or could not be stored by one: hex literals, `TRY(ln(x))`, a
  signed zero, lambdas with an index, unnamed structs, and NULLs in `(a, b) IN (SELECT ...)`.
- One sweep called the functions of `duckdb_functions()` on columns, as aggregates and windows, and with their documented
  examples: about 3,200 valid calls. It found what the corpus had missed. A NaN constant is written as invalid JSON. A
  BIT constant yields an empty reply, which was read as an empty plan. `alias()` gave a wrong answer. Constant maps and
  structs sent statements to one worker. Each is now translated or refused.
- The corpus ran once through the real planner and kernel, with default tasks and with 4 rows a task. 164 of 169 equalled
  the reference. One reads the clock, and one has a negative interval, which Parquet cannot hold. The other three were
  faults, since mended: `fill` was given ties, which it rejects, and twice a column of bare NULLs had another type in
  the reference.
