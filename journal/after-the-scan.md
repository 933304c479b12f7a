# After the scan: columns that are made late

## The problem

On 200 real one-core workers, the tasks and folds after the scan took about 5 CPU s for 3 million rows, and garbage collection 0.8. The aim was half.
**It was missed: the replay below takes about 0.7 of the time.** The dedup stage's task, for which all workers wait, gained least.

## How it was measured

A throwaway program planned the night of 12 billion events for 200 workers, scanned one worker's share, and replayed that worker's two tasks of each
later stage on one core, with a worker's JVM options and no network. 5% of the rows were made copies. Every build gave the same digests on all edges.
"Whole" folds the customers onto 12,000, as one worker's ranges have. "Dedup" is that stage alone, with all 2.4 million.

Figures are thread CPU ms, each stage's best of five or six rounds, in four JVMs for each build. The machine was loaded, and equal runs differed by up to a third.
The new build also has the page writer and the Parquet writer of this release.

| | 0.3.0 | Now |
|---|---|---|
| Dedup: folds | 329 to 390 | 118 to 155 |
| Dedup: tasks | 702 to 790 | 560 to 780 |
| Dedup: collector, mean | 200 to 221 | 49 to 55 |
| Charges | 320 to 391 | 209 to 245 |
| Lines, with their sort and file | 330 to 422 | 325 to 361 |
| Whole, without the collector | 1,565 to 1,918 | 1,207 to 1,465 |
| Whole: collector, mean | 193 to 222 | 72 to 87 |
| Whole: MB allocated | 4,603 | 3,492 |

TPC-H at scale factor 2, on one thread, went from 10.1 to 9.1 s with this release's scan, and no query was slower beyond the noise.

## Each change's own gain

Totals are too noisy for these, so most are the parts' times in profiles.

| Change | Before | After |
|---|---|---|
| CASE, `coalesce`, `round`, narrowing casts, `%` and `//` in Java (`7a6f83e`): the charges' task | 332 | 229 |
| The same: the dedup's task, whose aggregate had followed a CASE into DuckDB | 583 | 527 |
| `Deferred` columns and `Repeats` (`66ec486`): the dedup's folds and tasks | 300 + 555 | 125 + 703 |
| The same: its collector | 141 | 52 |
| `CutIndex` (`c46e582`): searching ranges, without the ties | 43 | 24 |
| Sparser small tables and a loop for one key (`c46e582`): finding groups in the charges | 24 | 13 |
| `DirectKeys` (`c7fbde7`): building and probing the dedup stage's joins | 155 | 107 |
| Rivals compared in place, and the sharpest filter first (`7610a79`): the dedup's task | 516 | 468 |

## Three designs

**Expressions.** Java computes every branch for every row, on 64 bits. An overflow, even in a branch that no row takes, hands that batch and the rest to DuckDB, so
Java never words an error. `ExpressionsTest` types seeded expressions with the real binder and asks DuckDB about every row that Java accepts. 15,000 seeds showed no difference.

**Columns made late.** A row was decoded, copied to join small pages, and copied by each of three filters and dedups, and two of those copies lived long enough for the
collector to move them. Selection vectors in every operator would have doubled each loop. Instead a batch's list of vectors makes each when it is first asked for, from
packed pages and a list of positions, and operators did not change. Rows are held so only while that keeps no more than 1.25 times what copying them would.

A dedup then needs only its keys. `Repeats` finds the hashes that occur twice, a tenth of the rows, and only those meet a hash table. That **moves work from the fold,
beside the scan, to the task**, where it costs about 1.8 times as much of the run. By that weight `66ec486` alone gains almost nothing here. We kept it for the collector, and since
real machines wait longer for memory. On 200 real workers, with the rest of this release, folds then took 0.7 s where they had taken 1.2, and the collector 0.37 for 0.78. The budget still counts a dedup's rows as if they were decoded, as all may turn out to have rivals.

**A broadcast's form.** Each worker made three passes over the customers to index them, and a probe read a bitmap, its counts, a row number and the flag. `DirectKeys` holds two bits
at each key's place, and no rows. It is legal where keys are dense, unique and never NULL, equal keys look alike, and the other columns have at most 255 combinations.
The right key, if wanted, is taken from the left row. Probing fell from 77 ms to 34. Building stayed near 55: it is one wait for memory a row.

Sending that array ready-made was priced and not built. The ids span 100 million, so it has 25 MB, against 8.4 MB of pages at 200 workers and 21 MB at 500. It would save
55 and 140 ms here, in a fold, and add a wait to the chain and, at 200 workers, three times the bytes. It pays only from about 6 million keys in such a span.

## What is left of the dedup stage

The limit is our estimate, from about 1 ns to unpack, test or move a value without vector instructions, and 10 ns for each overlapped wait for memory.

| | ms | Limit |
|---|---|---|
| Unpacking and gathering about 25 values a row, for six readers | 155 | 75 |
| Ordering and encoding the rows that go on | 90 | 55 |
| Repeated hashes, and rivals, in two dedups | 100 | 50 |
| The customers: building and probing | 95 | 55 |
| Finding columns in pages, and merging dictionaries | 37 | 20 |
| Filters, ranges, a CASE, aggregates and the other join | 125 | 70 |

No part is more than about twice its limit. Halving needs vector instructions in the loops, or one pass that serves all readers of a step.

## What failed

| Idea | Result |
|---|---|
| One pair of Bloom filters for all of a dedup's hashes, 6 MB | 8 ns a row alone, and 53 beside the task's other work on a loaded machine. Parts that fit the second-level cache take about 7 there. |
| Flushing a range exchange at 12 MB, to stay in the cache | Its 150 ms became 100, but the readers lost 35, and there were seven times the pages |
| Bit offsets in 32 bits when unpacking | No gain |
| A young generation of 24 MB, so that new arrays are cached | No gain in tasks, and 1.1 s of collection |

Rows that stay on their worker are still encoded, about 45 ms for the lines. Packed pages are now the form in which rows are held, at a third of the size.
