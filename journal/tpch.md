# TPC-H: where the time of ordinary queries went

The settlement job had shaped the kernel. TPC-H at scale factor 10 stood in for pipelines that we have not seen, so only
causes that any pipeline could meet were mended. The published figures are in [the manual](../docs/figures.md). Those here are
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

## The tables of releases 0.11.0 and 0.12.0

On the same 8 cores, Reckon takes 1.3 times as long as one DuckDB 1.5.1 for TPC-H, and about as long for twenty ordinary reports.
These are not audited TPC-H results, and cannot be compared with such.

The commit, cluster and kind of machine are those of [the settlement job](speed.md#method). **Up to four measurements ran at once,** each on its own 8 cores,
so they shared memory bandwidth. Reckon's time is from submit to visible: each query is a run that lists and samples its input, plans, and publishes through the ledger.
Both engines read Parquet from the page cache, and write their results as Parquet.

### TPC-H at scale factor 10

bench/tpch.sh DIR --passes 2 --no-spark    # needs Linux, micromamba and Maven

The data is from Trino's generator. The queries of `examples/tpch/tpch.sql` run one at a time. A last `ORDER BY` without `LIMIT` is dropped for both engines, since Reckon's tables have no order.
On each of three sets of cores, DuckDB made two passes, and then a new cluster did. Every result was equal.

| Seconds for all 22 | Reckon | DuckDB | Ratio of medians |
|---|---|---|---|
| First pass | 17.9, 17.4, 17.3 | 11.6, 11.5, 10.9 | 1.51 |
| Second pass | 14.6, 14.7, 14.5 | 11.7, 11.3, 10.6 | 1.29 |
| Its CPU seconds, with the clients | 95, 94, 93 | 85, 83, 78 | 1.13 |

The target, to be no slower than DuckDB, is **missed**. The 22 clients add 3 s to a pass. The second pass's medians:

| Query | Reckon | DuckDB | Query | Reckon | DuckDB |
|---|---|---|---|---|---|
| 1 | 0.78 | 0.58 | 12 | 0.46 | 0.33 |
| 2 | 0.34 | 0.15 | 13 | 0.93 | 0.83 |
| 3 | 0.65 | 0.44 | 14 | 0.53 | 0.38 |
| 4 | 0.46 | 0.28 | 15 | 0.49 | 0.28 |
| 5 | 0.71 | 0.48 | 16 | 0.30 | 0.17 |
| 6 | 0.34 | 0.19 | 17 | 0.72 | 0.41 |
| 7 | 0.68 | 0.45 | 18 | 1.60 | 0.76 |
| 8 | 0.77 | 0.57 | 19 | 0.48 | 0.46 |
| 9 | 1.11 | 1.37 | 20 | 0.57 | 0.42 |
| 10 | 0.86 | 0.56 | 21 | 1.24 | 1.70 |
| 11 | 0.26 | 0.09 | 22 | 0.39 | 0.19 |

The journal has [the causes of the gap](short-queries.md#where-it-stands), and an older comparison with Spark.

### Reports and slow cases

python bench/slow/run.py DIR    # needs DuckDB's Python package

Each pipeline runs three times on each engine in turn. The last results were equal, with DOUBLE values within a billionth.

**The twenty model-written reports** over a star schema took 21.9 s against DuckDB's 22.8 s, as sums of medians. That is a tie within the noise, where the target is to be no slower.
Their first passes took 25.2 against 22.7 s. Single reports take from 0.5 to 3.0 times DuckDB's time. Reckon has been tuned on these reports,
so expect less of new SQL: [before that](star-reports.md) they took 1.6 times as long.

**The slow cases** are work that is easy to run slowly. The target for each is 1.25 times DuckDB's time plus 0.3 s. Of 28 cases, 24 meet it and these **miss** it:

| Case | Reckon | DuckDB | Median over target |
|---|---|---|---|
| `hot-after-join/first_value` | 3.33, 2.65, 2.81 | 1.54, 1.52, 1.50 | 1.27 |
| `little-memory/number` | 8.00, 8.05, 7.87 | 5.75, 5.36, 5.17 | 1.14 |
| `unnest/group` | 2.76, 2.49, 2.36 | 1.55, 1.59, 1.50 | 1.11 |
| `text-keys/finest_first` | 1.34, 0.93, 0.95 | 0.64, 0.47, 0.49 | 1.05 |

`sample-blind/broadcast` also missed it in two of three repeats.
With `--worker-memory 400m`, the three `little-memory` cases took [3.6 to 4.6 times](speed.md#release-0120) as long as with 2 GB. That **misses** the target of three.

### Wrong estimates

`RECKON_JAVA_OPTIONS=-Dreckon.estimateError=F` makes a cluster multiply its first estimates by F, so that runs must [revise their plans](revised-plans.md).
The target is at most 1.5 times the usual time. The planner never expects more rows from a filter or an aggregate than it reads, which hides most of an error upwards.
The real test is therefore a build without that cap, `Estimator.possible`.

These are the second passes or runs of three new clusters each, of `97b71741` (0.11.0), and all results were right. The settlement job ran alone, on 200 million events.

| Work | Estimates | Seconds | Times the usual | Target |
|---|---|---|---|---|
| TPC-H | A thousandth | 20.1, 19.6, 20.3 | 1.22 | Met |
| | A thousand times, without the cap | 29.3, 28.7, 28.9 | 1.75 | **Missed** |
| | A thousand times, with the cap | 18.1, 19.0, 18.3 | 1.11 | |
| Settlement | A thousandth | 4.93, 5.05, 4.86 | 1.17 | Met |
| | A thousand times, without the cap | 5.07, 5.43, 5.21 | 1.24 | Met |
