# TPC-H beside one DuckDB: samples, key bits and clustered keys

## The problem

The 22 queries at scale 10 took 1.7 times as long as one DuckDB on the same 8 cores. This is the second pass of 0.10.0 on 4 workers of 2 slots, under a
profiler, beside the better of DuckDB's two. The cores were free, but other work shared the machine's memory, and equal builds differed by up to 15% within the hour.

| Query | Seconds | Before the first task | Idle slots after it | CPU s of all nodes | MB shuffled | DuckDB | Its CPU s |
|---|---|---|---|---|---|---|---|
| 1 | 1.05 | 0.11 | 0.04 | 7.3 | 0 | 0.73 | 5.5 |
| 2 | 0.60 | 0.37 | 0.09 | 2.7 | 13 | 0.21 | 1.0 |
| 3 | 1.08 | 0.20 | 0.18 | 7.0 | 19 | 0.52 | 3.9 |
| 4 | 0.97 | 0.14 | 0.10 | 6.6 | 9 | 0.38 | 2.6 |
| 5 | 1.40 | 0.29 | 0.17 | 9.2 | 40 | 0.63 | 4.5 |
| 6 | 0.70 | 0.20 | 0.06 | 4.0 | 0 | 0.28 | 2.2 |
| 7 | 1.25 | 0.34 | 0.08 | 7.7 | 12 | 0.58 | 4.4 |
| 8 | 1.34 | 0.40 | 0.12 | 8.4 | 8 | 0.73 | 5.1 |
| 9 | 2.04 | 0.37 | 0.26 | 14.0 | 99 | 1.41 | 10.5 |
| 10 | 1.42 | 0.29 | 0.31 | 9.7 | 133 | 0.72 | 4.9 |
| 11 | 0.38 | 0.16 | 0.07 | 1.9 | 2 | 0.12 | 0.8 |
| 12 | 0.85 | 0.18 | 0.11 | 5.3 | 3 | 0.43 | 3.1 |
| 13 | 1.55 | 0.17 | 0.17 | 10.6 | 62 | 1.04 | 8.0 |
| 14 | 0.57 | 0.13 | 0.04 | 3.9 | 7 | 0.48 | 3.7 |
| 15 | 0.71 | 0.22 | 0.07 | 4.9 | 13 | 0.42 | 3.0 |
| 16 | 0.47 | 0.18 | 0.09 | 2.6 | 8 | 0.22 | 1.4 |
| 17 | 0.79 | 0.14 | 0.08 | 5.2 | 0 | 0.58 | 4.5 |
| 18 | 2.48 | 0.16 | 0.46 | 17.0 | 135 | 1.08 | 8.3 |
| 19 | 0.61 | 0.25 | 0.06 | 3.6 | 0 | 0.62 | 4.6 |
| 20 | 0.88 | 0.30 | 0.10 | 5.5 | 2 | 0.59 | 4.4 |
| 21 | 2.02 | 0.18 | 0.32 | 13.5 | 76 | 2.11 | 14.8 |
| 22 | 0.47 | 0.14 | 0.13 | 2.7 | 7 | 0.25 | 1.6 |
| All | 23.6 | 4.9 | 3.1 | 153 | 648 | 14.1 | 103 |

Of the workers' 113 sampled seconds, scans were 57, Bloom filters 6.4, samples 7.7, aggregates 6, the compilers 7 and the collector 6. All routing was 5.5.
We had expected bad join orders and too many exchanges. Only query 9 had a wrong plan, and the shuffles hardly mattered.

## What each change gained

Each is from one pass before and one after.

| Change | Before | After |
|---|---|---|
| Workers take samples with our own Parquet reader, and the leader questions them in Java | Admission 4.6 s in all, and 7.7 CPU s of the workers | 2.6 s, and 1.9 |
| Keys that are whole numbers are sent as they are and tested as bits, and a join's filter passes the joins below it. With it, fields that are joined through a third count as partners, which mended query 9 | 20.9 s and 121 CPU s of the workers. Bloom filters 6.4 | 17.1 s and 100. The bits 2.4 |
| An aggregate on a key by which the files are clustered stays in place | Query 18 after its scan: 3.1 task seconds | 1.8, on a busier machine |
| A join follows the chains of repeated keys side by side | Query 13: 7.5 CPU s | 5.9 |
| `IN` and `NOT IN` with NULLs run in Java, and scans of a million rows get eight tasks | | Within the noise |

**Samples.** DuckDB read 2,048 rows, wrote them as Parquet, and loaded them again on the leader, where each question was a query. Now a sample is a page, and
DuckDB gets only the expressions that a task would give it. It still takes the samples of CSV, of nested or long values and of columns from paths, and all that the
leader takes itself, since only its memory can be bounded. A cache of samples was rejected again: each night's input is new.

**Key bits.** A Bloom filter hashes, so it destroys the order that most ids have, and it needs a stage to build. `KeyBits` wraps the numbers around 32 bits a key
instead. A test takes about 2 ns for 12, and sorted probes read the bits in order. Every worker must get all keys, so the planner prices it against the Bloom filter, and
also tries each column of a composite key alone. The hard night keeps its Bloom filter. A semi join on the keys would have needed no new class, but builds a whole table, and can spill.

**Clustered keys.** Each task says which buckets of the key it has met, and only buckets of two tasks are shuffled. So nothing rests on the footers, and a wrong guess costs one more wait.
Each task's least and greatest key would be simpler, but fails on paper: files named 1, 10, 11 and 2 give one task an interval that covers half of the others.
**At first it made three of the star reports up to twice as slow,** since their later joins and windows had reused the aggregate's partitions. TPC-H could not show that.

## Estimates

| Miss | Rule |
|---|---|
| One year of a calendar of 25 was taken for a 25th of the facts, which cover four | Where a table is sampled whole, the facts' sample is joined with its passing rows. If the facts are in the order of that key, all keys within their bounds count alike |
| Query 9 expected 456,000 rows of 3.3 million, once the join order had replaced a key by an equal one | Partners are classes of equal fields |
| A value of two tables, a `min`, and the key of a `FULL JOIN ... USING` counted as unique | They have at most the values, or the combinations, of what they read |
| A filter above a union kept the same share whatever it asked for | It is measured on each branch |

The main job and the hard night have the same stages and tasks as in 0.10.0 on 4, 132, 500, 1,000 and 4,000 workers, with the night of 200 million multiplied.

## Admission on 132 real machines

There it took 1.4 to 2.3 s, against 1.1 to 1.9 in 0.8.0, although the wait for samples had fallen from 40 to 100 ms to under 10. Pinning lasted 0.8 to 1.6 s longer than the survey in the
four runs that came 3 s after a publication, and 0.1 s in the other three. Its only I/O is the listing of disputed copies, once for each source, and the check of the published bytes
had begun a second before. That is an inference: the store was not profiled. Now there is one listing, beside the survey, and a check waits for as long as the last run took, up to 30 s.

## Where it stands

**The aim of DuckDB's total is missed.** These are Reckon's second pass and DuckDB right after it, with equal rows. They include the quicker scans and aggregates that came with them.

| | Reckon | DuckDB | Ratio |
|---|---|---|---|
| 0.10.0, under a profiler, and DuckDB before it | 23.6 | 14.1 | 1.67 |
| Most changes, under a profiler, beside DuckDB's only pass | 17.4 | 16.0 | 1.09 |
| `4c104c32`, while other work took a third of these cores, beside DuckDB's only pass | 23.0 | 23.2 | 0.99 |
| `4c104c32`, less disturbed, beside the better of two passes for each query | 19.3 | 16.5 | 1.17 |

In the last row all nodes together took 100 CPU seconds, and DuckDB 103. So the gap is time in which cores idle. In the passes that were taken apart, that was about 3 s before
the first task, 2.4 s at the ends of stages and behind small tables, and 0.5 s for the commit.

## Left

- Binding is half of admission and planning a third, and both mostly use one core.
- A sample decompresses a whole page of each column for 2,048 rows.
- Queries 17, 18 and 21 keep 60 to 100 million rows of a shared scan for a later sieve. In 17 the keys could be taken from the filtered table itself, before the scan.
- A scan's tasks are sized by its bytes, and not by what else its stage does. Query 18 has a million groups in each of 16.
- Joins, dedups and windows could use clustered keys too. `FULL JOIN` still runs in DuckDB.
- A calendar of more than 16,384 rows is not sampled whole, and is judged only by the span of the facts' keys.
