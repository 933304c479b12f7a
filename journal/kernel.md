# The kernel: who runs a task's rows

Figures are from a shared 32-core EPYC virtual machine whose speed drifted by up to 1.7 times while they were taken.
Compare those within one table, not across tables.

## The choice: DuckDB for meaning, Java for moving rows

A pipeline may use any of DuckDB's functions and types, and must give DuckDB's result. These figures, in million rows
a second on one warm core, are carried over from the earlier library measurements:

| Step of the settlement job | DuckDB 2.0 from Java | Java by hand, without spilling | Java libraries |
|---|---|---|---|
| Scan, filter, scatter to 500 | 7.6-9.0 | 13-15 | Trino 5.1-6.7, Hardwood 2.8-4.0, parquet-java 1.8-2.9 |
| Dedup, 17 columns | 0.9-1.2 | about 6 | |
| Sort and number lines | 2.3-2.7 (1.5.1) | 2.9-5.4 | |
| Write Parquet | 2.5-3.4 | | parquet-java 4.3 (1.0 cold) |
| Rows in and out of DuckDB | C API 7-12, Arrow streams 3.6 | | |

A whole SQL kernel in Java was estimated at 25,000 lines, and Calcite's defaults silently changed the job's result. So
DuckDB computes expressions and aggregates, through its C API, and Java does what only needs to compare and copy.

| In Java | In DuckDB |
|---|---|
| Scan, receive, union, picking columns, constants, simple filters | Every other expression |
| Inner, left, semi, anti and EXISTS joins on equal keys | Other joins, and any whose right side does not fit |
| Dedup, ranks, numbering, ranges, samples, sieves | Aggregates, other windows, limits, unnest, opaque queries |
| Parquet files of common flat types | Parquet files with any other type |

The first design left all joins to DuckDB. It was dropped before it was built: the settlement job joins 9 million rows
to small tables six times, every join would carry all of the left columns in and out, and a DuckDB hash table cannot
outlive its query, so each task would build each broadcast side again.

## Crossing

One million rows of 7 columns, two of them text, went in in 15 ms. In and out took 69 ms, which was a surprise, and the
cause was DuckDB's buffer for streaming results:

| Buffer | 64 KB | 256 KB | 1 MB | 10 MB (the default) |
|---|---|---|---|---|
| In and out, ms | 38 | 39 | 49 | 68 |

It can be set only for a connection, so connections are kept and set once.

A small query costs 0.7 ms, or 0.9 with an aggregate. A database opens in 22 ms, and the first of a process in 214. A
slot's database was at first confined to a run's staging folder, so every run opened new ones. Now it may write only
to its scratch folder, and lasts for as long as the input and time zone do.

**A projection sends only the columns that it reads,** and the values are put beside the other columns. The first
version executed a prepared query for each batch, on the guess that this would cost under 0.1 ms. It cost 0.3 ms for
`v + 1`, and the profile showed 93% of that in binding and optimising: DuckDB 2.0 plans such a query again at every
execution. Now one execution streams the whole input, while the other columns wait in a bounded queue.

A filter is evaluated as `CASE WHEN predicate`, since as a plain value `a AND b` computes `b` for rows that `a` guards.

Long strings go in as one block, which is assigned to the vector as a single string and then pointed into. That is one
call a vector, and the bytes live exactly as long as DuckDB refers to them.

The known traps each have a test in `DatabaseTest`: an error that looks like the end of a result, a source scanned
twice, an exception inside a callback, and threads that start unasked.

## Bottlenecks of the settlement job, 200 million events

The first profile, warm, in one process on 4 cores, had 44 core-seconds. The second has the joins below mended and a
better plan, with one pass fewer over the lines. It also ran with huge pages and on a quieter machine, so
only the row of the join probes is a gain that we can name.

| Core-seconds | First | Second |
|---|---|---|
| Scan | 24.2 | 17.3 |
| Routing, digests and decoding of pages | 4.0 | 3.6 |
| Garbage collection | 2.2 | 1.7 |
| Join probes | 2.0 | 0.7 |
| Dedups | 1.8 | 1.5 |
| Aggregates in DuckDB | 0.9 | 0.8 |
| Expressions in DuckDB | 0.8 | 0.5 |
| Planning in DuckDB | 0.6 | 0.5 |
| Writing Parquet | 0.5 | 0.5 |
| All | 43.8 | 32.1 |

### Writing Parquet

| 2 million invoice lines | CPU ns a row | Bytes |
|---|---|---|
| DuckDB's `COPY` | 310-425 | 35.0 MB |
| `reckon.output` | 79-141 | 19.1 MB |

DuckDB's options did not help: on a million made-up lines 237 ms became 235 without Bloom filters, 204 without
compression and 197 with format version 2. Our writer stores integers as packed differences, which is also why its
files are smaller. DuckDB 1.5.1 and 2.0 and Spark 4.1.2 read them to the same values.

### Join probes

Half of the probe time went into comparing keys after the hash had matched, mostly strings. `DenseKeys` gives each
value of a column with few possible values a code, and then needs neither hash nor comparison.

It began as a plain array with at most 4 places a row (d33bee8). TPC-H at scale factor 10 still spent 9.5 of 99
core-seconds in hash lookups, whose right sides are thin samples of a dense key. A bitmap with a count for each word
allows 128 places a row in the same memory, and those lookups fell to 2.6. The total did not show it (101): the
unchanged scan was 15% slower in that run.

### Rows held between steps

With 1 GB for a worker of two slots, a cluster's profile showed 1.5 s of spilling and 7.1 s of garbage collection.
A task held the deduplicated events, a filtered copy of them and a filtered copy of that, and each was counted until its
last reader had finished. Now a step that only selects is tested again by each reader, filters pass through renamings,
and the last reader frees rows as it goes.

Four times as many partitions halved the collector's time (1.04 to 0.44 s for 50 million events), but the tasks' own
time rose by as much. Fixed sizes for the young generation gave 0.70 s at no cost.

A dedup or window that does not fit is split by key into 16 parts on disk, at most twice, before DuckDB gets it. A
misestimated plan that put 10 million rows into 4 tasks (and scanned twice) ran this way in 16.6 s on a cluster,
against 8.3 s for the right plan.

### A cold process

One worker's share, 50 million events on 2 cores, took 25.0 core-seconds cold and 10.4 warm. We expected the
interpreter to be the cost. It was the compiler itself (8.6 s), and the first touch of the heap (3.8 s, which shows as
garbage collection).

| JVM options | C2's seconds, first run | Second run | Core-seconds, third run |
|---|---|---|---|
| Default | 6.8 | 2.8 | 10.4 |
| `InlineSmallCode=600` | 4.0 | 0.9 | 10.0 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 4.1 | 1.0 | 10.6 |
| `Tier4InvocationThreshold=100000` | 5.4 | 1.4 | 10.1 |
| C1 only | 0 | 0 | 15.6 |

C2 was compiling each loop again inside every method that is called once a batch. Less unrolling, no escape analysis
and a lower inlining depth gained nothing further.

| Rounds of the warm-up | Its core-seconds | The first run's |
|---|---|---|
| None | 0 | 16.2 |
| 1 | 2.5 | 16.1 |
| 8 (chosen) | 4.2 | 13.4 |
| 40 | 8.8 | 12.6 |

A warm-up costs more than it saves, so it runs only while the worker has never had a task.

## Memory

`MemorySplit` documents the division. On the settlement job the peak resident size of a worker was 900 MB with a limit
of 1 GB and two slots, and 517 MB with 600 MB and one slot.

That job hardly uses DuckDB's part. TPC-H at scale factor 10 does, and its workers reached 1,009 to 1,024 MB of 1,024.
DuckDB's limit is now four fifths of its part, which gave 971 to 978. A pipeline with a large aggregate, a full join and
a window frame over one hot key, 10 million rows in all, went from 579 to 556 MB of 600.

## Not done

Aggregates in Java came later, with `journal/tpch.md`: DuckDB's were 3% of the settlement job and 9% of TPC-H. Selections in place of copies, and
more expressions in Java, are in [after-the-scan.md](after-the-scan.md).
