# TPC-H: where the time of ordinary queries went

The settlement job had shaped the kernel. TPC-H at scale factor 10 stood in for pipelines that we have not seen, so only
causes that any pipeline could meet were mended. The published figures are in `docs/benchmarks-tpch.md`. Those here are
CPU seconds on 8 cores of a shared, overloaded EPYC machine whose speed drifted by up to 1.7 times, one run each. Trust
the shares of a profile more than the totals.

## The first profile

The 22 queries, one after another in one warm process, before and after 4f9cd29. A sample is 4 ms.

| Thousands of samples | Before | After |
|---|---|---|
| Scan | 17.1 | 12.7 |
| of which Snappy | 9.2 | 7.0 |
| Aggregates | 2.9, in DuckDB | 1.2, in Java |
| Expressions, and rows going into DuckDB | 1.0 | 0.2 |
| Planning inside DuckDB | 0.5 | 0.1 |
| All | 29.4 | 20.0 |

Snappy's code and work did not change, so most of this difference is drift. Measured against Snappy, everything else
fell by 16%.

We expected bad join orders, sieves that did not fire, and idle slots. The plans were sound, and on a cluster a stage
starts 2 to 10 ms after its producers end. The time was in the places below.

## Planning took longer than many queries

A plan took 490 to 1,030 ms, and a small query runs in 300. Every declared source was sampled, read or not, and with all
of its columns. A sample is 2,048 rows from each of eight places, but it decompresses a whole page of each column, which in
these files is 120,000 values. Now only the fields that can affect a result are sampled (5d36da1): 160 to 570 ms on a
machine that was busier still. The database that holds the samples is kept between plans, since opening and closing
it was 7% of the planning's CPU time, and none of it in parallel.

A cache of samples would have taken most of the rest out of a benchmark's second pass. We did not build it: each night's
input is new, so users would seldom gain.

## Aggregates and arithmetic in Java

`journal/kernel.md` left aggregates to DuckDB, as 3% of the settlement job. Here they were 10%, and they pulled their
rows and expressions across with them. Java now does `count`, exact `sum`, `min`, `max` and DISTINCT, and `+`, `-` and
`*` of integers and decimals. Two choices keep it small:

- **It never spills.** When the table is full it is frozen. Rows of its groups still go into it, and all others go to
  DuckDB. The two sets of groups are disjoint, so no partial states are merged.
- **It has no rules for overflow.** It counts in 64 bits. From the first batch with a value beyond those or beyond its
  type, DuckDB takes the stream over, and gives the wide result or its own error.

| CPU seconds | Before | After | Mostly from |
|---|---|---|---|
| Query 1 | 9.1 | 5.5 | aggregate, arithmetic |
| Query 18 | 14.0 | 8.4 | aggregate of 15 million groups |
| Query 13 | 9.5 | 5.8 | `LIKE '%a%b%'` in the scan, aggregate |
| Query 8 | 7.0 | 4.3 | the join's table as a filter of the scan |
| Queries 2 and 6, which gain little from any of this | 3.1 | 2.7 | drift |

LIKE searches a whole batch at once with `String.indexOf`, the one vectorised search that the JVM has.

## Skipping row groups

A scan skips a row group whose bounds rule out a filter, or the keys of a join's table. **This gains TPC-H nothing,**
since its dates are spread over all files. It is there because real tables are usually sorted by time, and it is tested by
the rows that reach the filter, not timed. Floats, unsigned integers, INT96 and decimals stored as bytes are never skipped.

## All 22 as one pipeline, with 1 GB a worker

One scan of `lineitem` then feeds about 20 readers, and its stage took 135 task-seconds. Two cliffs showed that no single query
at 2 GB had:

| Thousands of samples | Before | After 785cb9e |
|---|---|---|
| Each reader decoded all 14 columns of the spilled rows; now a column is a page | 7.5 | 0.4 |
| A join in DuckDB, built again by each of 80 tasks | 4.8 | under 0.3 |
| All, in a cold process | 32.6 | 18.6 |

The join's 2.3 million rows were refused because a hash table of them would not fit, although their keys are dense and
their bitmap does. Now the kind of index is chosen by the room that there is.

## Tried and dropped: scanning twice instead of holding

Queries 17, 18 and 21 read `lineitem` on both sides of a join, and 60 to 100 million rows wait on forward edges. We
priced that wait at 10 ns a value, so that the planner would scan again, with the sieve inside the scan.

| CPU seconds | Holding | Scanning again |
|---|---|---|
| Query 18 | 8.4 | 8.6 |
| Query 21 | 9.2 | 13.5 |

Our pages decode faster than Snappy does, and a sieve that passes 7% of the rows skips no page. The change was not kept.

## Memory of sieves

A slice of a sieve kept each distinct hash, 40 bytes outside the task's budget, only to learn its size. Now the rows wait
where they can spill, and the keys are counted on a sample of at most 65,536 hashes that does not depend on their
order, so every attempt makes the same bits. `Sample`, and the finished sieve at 1.5 bytes a key, are still outside the budget.

## Not done

- Aggregating before a join (queries 10 and 13). We guess 3 of 85 seconds.
- Semi and anti joins with a condition still run in DuckDB (query 21, about 1 s).
- The planner allows a broadcast by its bytes, and the kernel also needs 16 to 44 bytes a row. A narrow side of millions of
  sparse keys can pass the first test and fail the second, and is then joined in DuckDB by each task.
- A third of what is left is Snappy on plain numbers; see `journal/parquet-reader.md`.

## Earlier measurements

At 01823a6, under a load of 18 to 40, the 22 queries took 20.0 s against 108.9 s for Spark and 11.3 s for DuckDB. The worst
ratio to Spark was 2.5, on query 6.

At a5b9074, under a load of 10 to 40, they took 19.1 s against 98.6 s and 12.3 s, and the worst ratio was 2.2, on query 20. In a
similar run, 0.2 to 0.4 s passed before the first task of each query: most of the gap to DuckDB on short ones.

At 69d87e4, beside three other benchmarks, they took 20.3 s against 120.7 s and 14.6 s, and the worst ratio was 2.5, on query 6.

At 8312f94 the first measurement, on an older processor beside three other benchmarks, put DuckDB 1.85 times ahead, where the three
above had 1.4 to 1.77. To see whether the code had slowed, it was repeated alone on a newer one, and gave 1.6. Both are published.

## Beside Spark, at `8312f94`

These were the manual's figures until 0.11.0, on 8 cores. A ran alone on a Zen 5, and B on a Zen 3 beside up to three other benchmarks.
Spark ran in local mode with 24 GB, 16 shuffle partitions, broadcasts up to 64 MB and adaptive execution, without Comet or table statistics.

### Each query

Seconds, as the mean of the passes after the first. Every result of every pass was compared with DuckDB's: Reckon's are
equal, and Spark's too, apart from quotients of decimals, which it rounds to six places.

| Query | A: Reckon | Spark 4.1.2 | Spark / Reckon | DuckDB 1.5.1 | B: Reckon | Spark | Spark / Reckon | DuckDB |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.78 | 10.56 | 13.5 | 0.56 | 1.24 | 15.86 | 12.8 | 0.71 |
| 2 | 0.51 | 3.30 | 6.5 | 0.14 | 0.81 | 5.19 | 6.4 | 0.19 |
| 3 | 0.84 | 4.76 | 5.7 | 0.44 | 1.33 | 5.37 | 4.0 | 0.61 |
| 4 | 0.62 | 4.61 | 7.4 | 0.30 | 1.01 | 4.93 | 4.9 | 0.44 |
| 5 | 0.95 | 8.83 | 9.3 | 0.52 | 1.69 | 11.62 | 6.9 | 0.71 |
| 6 | 0.31 | 1.06 | 3.4 | 0.19 | 0.62 | 1.31 | 2.1 | 0.26 |
| 7 | 0.75 | 9.77 | 13.0 | 0.45 | 1.48 | 11.66 | 7.9 | 0.61 |
| 8 | 0.87 | 3.87 | 4.4 | 0.58 | 1.52 | 5.66 | 3.7 | 0.86 |
| 9 | 1.41 | 9.52 | 6.8 | 1.28 | 2.35 | 11.67 | 5.0 | 1.74 |
| 10 | 1.06 | 6.40 | 6.0 | 0.57 | 1.93 | 7.14 | 3.7 | 0.68 |
| 11 | 0.22 | 1.75 | 8.0 | 0.09 | 0.54 | 1.23 | 2.3 | 0.11 |
| 12 | 0.50 | 4.01 | 8.0 | 0.33 | 0.84 | 3.01 | 3.6 | 0.41 |
| 13 | 1.17 | 6.41 | 5.5 | 0.79 | 1.64 | 6.13 | 3.7 | 1.15 |
| 14 | 0.47 | 2.39 | 5.1 | 0.35 | 0.84 | 2.15 | 2.6 | 0.57 |
| 15 | 0.49 | 3.23 | 6.6 | 0.26 | 0.93 | 3.51 | 3.8 | 0.41 |
| 16 | 0.38 | 2.81 | 7.4 | 0.16 | 0.67 | 2.71 | 4.0 | 0.28 |
| 17 | 0.79 | 12.55 | 15.9 | 0.36 | 1.51 | 12.28 | 8.1 | 0.60 |
| 18 | 1.63 | 11.64 | 7.1 | 0.67 | 2.81 | 14.74 | 5.2 | 1.21 |
| 19 | 0.49 | 3.84 | 7.8 | 0.42 | 0.76 | 3.40 | 4.5 | 0.66 |
| 20 | 0.70 | 2.43 | 3.5 | 0.38 | 1.22 | 2.67 | 2.2 | 0.59 |
| 21 | 1.77 | 13.60 | 7.7 | 1.71 | 3.62 | 14.79 | 4.1 | 3.10 |
| 22 | 0.39 | 2.80 | 7.2 | 0.18 | 0.63 | 2.89 | 4.6 | 0.34 |
| All | 17.1 | 130.1 | 7.6 | 10.7 | 30.0 | 149.9 | 5.0 | 16.2 |

### Each pass

| Seconds | A: first, cold | Second | Third | B: first, cold | Second |
|---|---|---|---|---|---|
| Reckon, from submit to visible | 21.1 | 17.3 | 16.9 | 35.5 | 30.0 |
| Reckon, with 22 starts of `bin/reckon` | 30.9 | 26.7 | 26.3 | 52.8 | 45.9 |
| Spark | 140.5 | 133.4 | 126.9 | 210.9 | 149.9 |
| DuckDB | 11.4 | 10.8 | 10.7 | 15.7 | 16.2 |
