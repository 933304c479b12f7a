# A hunt for wrong rows at full size

## The problem

0.10.0 and 0.11.0 added many rewrites and Java operators. The [random pipelines](fuzzing.md) reach them by lying to the planner, on tables of at most
5,000 rows whose columns have a dozen values or so. So they hardly meet dictionaries that overflow, pages of several encodings, skipped row groups, real samples,
or a real lack of memory. This search used real clusters and millions of rows.

**It found no wrong row, and one needless failure, which is mended.**

## What ran

The data had NULLs, hot keys, ties, the ends of the integer types, NaN, infinite dates, an empty file, and keys that rise through the files with some stragglers.
DuckDB 1.5.1 wrote it in both page versions. pyarrow wrote the main table again, with tiny pages, without dictionaries, or without statistics.
The clusters had 2 workers of 2 slots and 1500m, 5 of 1 slot and 500m, 3 of 2 slots and 700m, and 2 of 1 slot and 1g. The last ran 3b1cd879, and the others 767ad66a.
Each generated pipeline ran on one of them. Tables were compared as multisets, and DOUBLE only to the precision of a FLOAT.

| Pipelines | Rows | Compared with | Count | Equal |
|---|---|---|---|---|
| Payroll, telecom rating, stock, subscriptions and sessions of clicks, with 27 tables | 1.5 to 5 million | DuckDB 1.5.1 and `reckon reference` | 5 | 5 |
| Generated: subtotals, totals, joins of all kinds, clustered groups, top ranks, windows, dedups, `unnest`, filters, subqueries | 2.2 million | DuckDB 1.5.1 | 401 | 397 |
| Generated: such shapes over 24 kinds of column, four queries each | 1.2 million | DuckDB 1.5.1 | 138 | 131 |
| Generated: large groups, frames and joins, on the workers of 500m | 2.2 million | DuckDB 1.5.1 | 18 | 15 |
| Generated: ties that SQL leaves open, and the last bits of sums | 2.2 million | `--plan naive` on another cluster | 60 | 60 |
| Written from the rules' code, four queries each: constant and random arguments, empty inputs, guarded casts | 2.2 million | DuckDB 1.5.1 | 11 | 10 |

Some rules seldom pay at this size: none of the first 70 or so plans aggregated in place. So the cluster of three workers ran a build in which five thresholds of cost were lowered.
`explain` named a rule for so many runs, a few repeats among them:

| Rule | As released | With low thresholds |
|---|---|---|
| `roll-up-groups` | 46 | 32 |
| `join-totals` | 20 | 56 |
| `aggregate-before-join` | 11 | 31 |
| `sieve-joins` | 10 | 81 |
| `reduce-by-key` | 29 | 21 |
| `rank-quantiles` | 1 | 21 |
| Aggregation in place | 16 | 49 |

## The fifteen that were not equal

| Count | What | Verdict |
|---|---|---|
| 1 | Out of memory | Ours: see below |
| 2 | `TRY_CAST(x AS TINYINT) >= 1` passed integers that do not fit | 1.5.1 is wrong |
| 1 | `TRY_CAST` of 99.500 to `DECIMAL(3,1)` was NULL | 1.5.1 is wrong |
| 1 | A window's total of random values was not the total of its rows | 1.5.1 is wrong |
| 1 | The last nanoseconds of 1969, cast to DATE, fell into 1970 | 1.5.1 is wrong |
| 1 | A median of timestamps before 1970 differed by a microsecond | 1.5.1 rounds that half down, and later ones up |
| 2 | A variance differed in 118 of 2.2 million rows | In those that we read, by one step of the FLOAT that the comparison rounds to |
| 4 | DuckDB had not ended after 40 s, or refused one window name in two statements | Not compared |
| 2 | Both refused `FILTER` on `first` in a window | The generator's mistake |

The manual now has the differences that it lacked.

## Groups in place could not be cut finer

`arg_max` of a list and `first` by a long text, for 400,000 groups of three rows, failed for memory on workers of 700m with 2 slots. The files were clustered by the key, so
the groups stayed in the scan's tasks. A revision after a lack of memory assumes an eighth of it, which gives exchanges more partitions, but a scan no more tasks. So the run was revised, and failed in
the same place. The build with low thresholds showed it first, and the released one does so on one worker.

| Option | That pipeline | Others |
|---|---|---|
| Hold and split by key all aggregates in DuckDB that keep a text or a nested value, as for medians (3a3ab0e5, reverted) | 3 to 5 CPU seconds | Four that had fitted went from 0.7, 2.3, 3.1 and 5.2 CPU seconds to 1.6, 3.2, 5.0 and 6.9 |
| **Stay in place only if the scan's tasks have the memory that partitions would get** (3b1cd879) | 8.5 CPU seconds on a new worker, with one revision | TPC-H at scale 10 has the same plan on 4 and on 132 workers |

The four figures are medians of three warm runs in turn, on a heavily loaded machine.
Our first guess was that DuckDB cannot spill such values at all. Three of four cases made for that guess ended without an error, though the four took 144 s, and 28 s with the first option.

## Time

The five realistic pipelines took 1.1 to 1.9 times DuckDB's CPU time, even with other runs' work counted in. Eight generated ones that had looked over ten times as slow ran again alone, on the larger workers.
Four then took 0.6 to 4.5 CPU seconds and three times DuckDB's or more. An ASOF join without keys (2.4 against 0.5) sorts all its rows into ranges, though its right side has two. A window over all rows (4.5 against 1.4) is cut into ranges too.
The other two took 0.6 and 0.7 CPU seconds, where DuckDB had next to nothing to do. None was profiled or changed.

## Left

- `max(id, 200)` over 100,000 groups in one task exhausts a DuckDB of 48 MB, and only a revision can help it. The first option mends that too. It would cost nothing if it were used only after an attempt
  has run out of memory, but a worker is not told so.
- One call that Java lacks, such as `arg_max` by a tuple, takes a whole aggregate to DuckDB, at about three times one DuckDB's CPU time.
- An ASOF join could search a small right side on every worker.
- No pipeline here drew numbers, read CSV or S3, or met a fault. The generator was a throwaway script, and is not in the repository.
