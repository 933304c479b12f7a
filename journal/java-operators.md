# The slow operators

## The problem

The kernel ran in Java what the settlement job and TPC-H needed, and left the rest to one DuckDB a slot. Ordinary reports then took
several times as long as one DuckDB on the same cores. `bench/slow` has one case for each kind, and the target for each is 1.25
times DuckDB's time plus 0.3 s.

Unless a table says otherwise, figures are CPU seconds of a cluster of 4 workers of 2 slots on 8 cores, in its second run, on a
machine that others were loading. They include 1 to 3 s of compiling. Single runs, so read the ratios.

## Windows

Only rankings ran in Java. Any other call took the whole window to DuckDB, which sorted the rows again.

Every frame that we take is a pair of positions that never move back, so one walk (`Frames`) serves all functions:

| Function | Method | Not chosen |
|---|---|---|
| Sums, counts, averages | Add the row that enters, subtract the one that leaves | Prefix sums, which take 16 bytes a row |
| `min`, `max` | A queue of the rows that no later one beats | A tree |
| `lag`, `lead`, `first_value`, `last_value`, `nth_value` | The nth row from one end of a frame. A `lag` is the frame of the rows before. | One loop for each |
| `count(DISTINCT)` | Number the values by sorting, and count each number | A hash table, whose size is not known ahead |
| Statistics of DOUBLE | Two stacks of [exact states](float-sums.md), with one kept for each 256 rows | Subtracting, which a state that drops its low digits cannot do |

The running sum fell from 37 CPU seconds to 15, and `lag` from 39 to 16. `EXCLUDE`, an order inside the call, and offsets in months
stay with DuckDB.

**Averages** must have DuckDB's bits, and it divides in the x87's 64 bits before it rounds to 53. `Averages` divides doubles, looks at
the remainder, and repeats both roundings with big integers only for a quotient near the middle between two doubles. On another
processor it declines.

**One large partition** went to DuckDB too, where the hot key of `hot-after-join` had not ended after 60 s. Two things changed.
`first_value` and `last_value` are now [spread](spread-windows.md): at first each piece stood for itself with the same call, and the carry was that
call over the pieces. That alone gave 4.0 s and 26 CPU seconds, but the rows waited for the carries in pages. So the senders now find each cut key's first
row with a dedup, and only `IGNORE NULLS` keeps the first way. And a partition that still does not fit is sorted in runs and merged, so
that only the calls' arguments must fit. The merge has no heap of rows. It takes from each run all rows up to the least last row, and gives
them to the sorter.

**Even keys are hashed again.** Ranges had been chosen for every large window, because nothing could mend a plan whose sample had missed a hot
key. They cost a count of every row's copies (17% of one profile), and one or two more passes through pages. A run now
plans again when a partition reaches three times its share, which is the very bound that ranges were built for. So a window
is hashed if a large enough sample shows no key with a quarter of a share. Windows that draw numbers keep their ranges.

## Aggregates

`Groups` had a table of words for each text column, and then a table of the words' codes. Unique text paid two misses of the cache for each
column. Now a row has one hash and one look-up, and the keys are compared afterwards, a column at a time. The words of a dictionary are hashed and
compared once, and a batch whose columns have few values together looks up one row for each combination. The rollup over four text keys fell from
14 CPU seconds to 8.

`DISTINCT` over nearly unique text only fell from 17 to 15.5, since it still copied each key in and out. Where few rows are expected to repeat, it is now
planned as a dedup, which keeps the rows as they came.

One call that Java lacked took a whole aggregate to DuckDB. A report with a `count_if` beside a standard deviation took 31 CPU seconds against
DuckDB's 9 that way. Java now also has filters, averages, and extremes of text, doubles and wide numbers. An aggregate that does not fit is split on
disk as a dedup is.

## Joins with a condition

| `pairs-before-test`, 312 million pairs | CPU seconds |
|---|---|
| Copy each pair, then test it in DuckDB | 29 |
| Test the condition in Java on copies of its own columns | 22.5 |
| Also the filter above the join, and find a key's rows by their bounds | 5.6 |
| DuckDB | 7.9 |

The second row was a surprise. `valid_from + 6` can raise, so the planner had left it in a filter above the join, and a third of the pairs were still
copied whole. The kernel now takes such a filter as the join's last terms. `Bands` sorts each key's rows by one bound and keeps the running extreme of
the other. It is built only once the task has tested eight pairs for each row of the table, so it needs no estimate and no cache. The two steps were
not timed apart. A join without keys stays with DuckDB: one long period would make these bands quadratic.

Java computes every term for every pair. That cannot fail a run, because a value that it cannot compute only sends that batch to DuckDB.

**`(i, 0) IN (...)`** was quadratic since the constant became a condition, and a mark join with a condition was written as a subquery over all pairs.
It is now two semi joins for each pair of patterns of NULLs: one for true, and one for not false. 4.8 s became 0.4.

## Unnest

A list was taken to have four elements, and a plan of one task has no edge whose count could revise it. The sample now measures the lists, a series
by its ends, and the rows are spread before their lists are made. The two cases fell from 24 and 13 s to 5.2 and 8.6 on a machine where DuckDB
took 3.9 and 9.6. DuckDB then had a fifth of the first case's profile, so a series of integers is now
unnested in Java, without making its lists, and texts are joined there.

## Little memory

We expected to find operators that spill badly. None spilled at all, since the planner had made 320 partitions. The collector took 60% of the time:
on a heap of 140 MiB, about 105 were live and the old generation had 93, so every collection was a full one of 0.1 s.

| A worker of 400m, 15 million rows of `dedup` | Full collections | The collector's CPU seconds |
|---|---|---|
| As it was | 57 | 4.1 |
| Survivor spaces, and four collections before promotion | 155 | 10.7 |
| G1 | 22 | 3.3, without its concurrent threads |
| 9 MiB of blocks in memory in place of 28 | 41 | 3.0 |
| That, and a young generation of a fifth (chosen) | 31 | 2.4 |

That was not enough. With all 40 million rows the three cases take 25, 28 and over 50 s on workers of 400m, against 4.9, 7.8 and 9.7 s with 2g (7.1, 9.0 and 9.9 in another run): 3.1 to over 5
times as long, where the target is three. They had taken 31 s, and over 40 twice. Half of the time is still the collector's. Two scans hold about 45 MB of pages,
routed rows and their copies, an idle worker 25, and the records of 84,000 small pages on disk 6 or more. A full collection costs by the object, about 85 ms for 500,000.
The parallel collector (20.3 s for `dedup`, beside 20.6), G1 (23.9) and a smaller young generation without unloading of classes (19.6) changed little. In `number` the sort does spill, and wrote its
rows three times when that was timed. It now writes them twice.

## Where it stands

Seconds on 8 cores that nothing else used, though the machine's other cores were busy. Three passes in turn, the first of a case partly cold, with equal rows.
The last column is the median over the target.

| Case | 0.8.0, one earlier run | Now | DuckDB 1.5.1 | |
|---|---|---|---|---|
| `tuple-in` | 4.8 | 0.48, 0.31, 0.30 | 0.01, 0.00, 0.01 | 1.02 |
| `hot-after-join` | over 45 | 6.62, 3.68, 3.70 | 2.24, 2.21, 2.39 | 1.19 |
| `unnest/group` | 34.9 | 6.19, 4.27, 3.71 | 3.11, 2.56, 2.17 | 1.22 |
| `unnest/window` | 14.3 | 2.81, 2.29, 2.57 | 4.97, 4.86, 4.80 | 0.40 |
| `stddev` | 3.3 | 1.34, 1.09, 0.92 | 0.63, 0.70, 0.67 | 0.96 |
| `double_sum` | 1.6 | 1.03, 0.82, 0.86 | 0.54, 0.56, 0.52 | 0.88 |
| `running_sum` | 4.7 | 4.61, 2.59, 2.32 | 2.59, 2.78, 2.45 | 0.73 |
| `lag` | 5.4 | 2.83, 2.28, 2.29 | 1.94, 1.89, 2.15 | 0.84 |
| `sliding`, two passes | 9.8 | 4.17, 2.25 | 9.51, 10.46 | 0.25 |
| `prices` | 4.4 | 1.22, 0.72, 0.85 | 1.10, 1.13, 1.15 | 0.50 |
| `distinct` | 2.4 | 1.48, 1.31, 1.25 | 0.97, 1.00, 0.98 | 0.86 |
| `rollup` | 2.3 | 1.41, 1.33, 1.17 | 0.98, 0.95, 0.89 | 0.89 |
| `finest_first` | 1.8 | 2.78, 1.10, 1.06 | 0.55, 0.55, 0.60 | 1.11 |

The senders' first row and the series in Java gained nothing that these timings can show: 23.0 CPU seconds became 22.8, and 22.7 became 23.7. Both profiles are flat.

TPC-H at scale 10 took 21.1 s in its second pass, against DuckDB's 12.7. Reading files and Snappy are nearly a third of its profile, and no operator of this entry has more than 1%.

## Left

- Little memory needs fewer bytes that outlive a young collection: a router that reuses its arrays, and one record for a block's pages on disk.
- Text crosses each edge packed, hashed for routing, for the digest and again for its group. A forward edge needs no packing.
- `ORDER BY` with `LIMIT` could give the scan its current threshold. Full joins and `NOT IN` still run in DuckDB.

The work went on with [reports](tuning-reports.md), and with [large groups and frames](bugs/one-large-ordered-group.md).
