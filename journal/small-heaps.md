# Small heaps: what outlives a young collection

[wide-rows.md](wide-rows.md) left the collector with a third of a small worker's processor time. The cost in time was larger: the serial collector stops all
slots, so two workers of four slots and 750 MB stood still for 35% to 50% of each run of `wide-rows`.

Other work kept the machine's load between 60 and 160 throughout, and shared the eight cores. Each figure is one run. Counts of collections are firm, CPU seconds are good to about a fifth, and times are not.

## What filled the heap

The heap of such a worker is 385 MB, of which 256 are old. After a full collection in a scan, 230 to 300 MB were still alive, so **every** collection was a full one, of 70 to 130 ms.
Nearly all of that time goes on the JVM's own small objects and compiled code. Heap dumps showed who held the bytes:

| Holder | MB in one worker | Remedy |
|---|---|---|
| Whole Parquet pages. DuckDB writes a row group's texts as one, here of 21 MB. | About 130, by arithmetic | A large page of zstd is unpacked through a window as it is read (`ZstdPage`) |
| The scan's buffers, idle for the rest of the run | 44 | Only an 80th of the heap is kept firmly for each |
| The first tasks' blocks of an edge that then went to disk | 15 to 45 | Cold pages follow each page that goes straight to disk |
| The writer's three buffers for one chunk | Up to 50, by arithmetic | Long texts are written in pages of 512 KB |
| Routers' batches, and each task's partition | 30 to 65 | They lie in lent arrays (`Loan`) |

## Lending

The earlier entry gave two reasons against a pool of pages. A page's planes are found from its array's end: so the page is now put **at the end** of the longer array, and the first bytes say where it starts.
And folds and shared tables outlive their task: so only a dedup's or a window's own pages are lent, and never those of a broadcast.

A loan knows its arrays only weakly, lent or free. It needs no budget, and can never be the cause of a full heap. The price is that a full collection empties it.

**A wrong guess:** at first every reader's pages were lent. A join's probe side and an aggregate let each page go at once, so these died young for nothing, and lending them only made the old generation fuller.

A router now orders each batch of long texts by partition as it comes, into lent arrays. The batch then dies young, and a page copies runs of texts. Waiting for memory in that copy fell from 6.3% of `dedup`'s profile to 3.4%, and the new copy takes 1.7%.

| 8 million rows, serial collector: full collections | `dedup` | `join` | `group` |
|---|---|---|---|
| Before | 60 | 136 | 108 |
| With windows over pages, and loans | 18 | 142 | 107 |

So lending mends only what is lent. A join's table, the keys of groups and each batch in flight were still promoted, and to lend them all would mean an owner for every array in the engine.

## The collector

| `join`; seconds, and the pauses of both workers | Rows | s | Pauses, s | Full collections |
|---|---|---|---|---|
| Old code: serial | 8M | 16.4 | 15.8 | 136 |
| The same with 48 MB of young, and no unloading of classes | 8M | 14.6 | 14.8 | 136 |
| Parallel, four threads | 8M | 35.5 | 52.3 | 547 |
| G1 as it comes | 8M | 13.3 | 6.4 | 46 |
| New code: serial, 96 MB of young | 4M | 6.8 | 4.0 | 31 |
| Serial with two survivor spaces of 64 MB, before the last three remedies | 4M | 13.2 | 11.7 | 94 |
| **G1 that begins to mark at 85%, with large survivor spaces** | 4M | 4.5 | 1.2 | 3 |
| The same with regions of 4 MB, under more load | 4M | 5.8 | 1.9 | 7 |

G1 sizes its survivor space anew for each collection, so a task's rows die there, and it frees large arrays without a full collection. Fixed survivor spaces take their room from a heap that has none.

**A wrong guess:** regions of 4 MB took less processor time in `number` (19.7 s against 20.9) and `batches` (27.6 against 34.8), and were chosen at first. Then a task of `totals-by-name` ran out of heap with 560 MB, and had to be repeated.
The likely cause is that hash tables are powers of two plus a header, so that one of 4 MB takes 8. With G1's own regions of 1 MB, two runs of that case had no such failure, and took 26 and 31 CPU seconds where the serial collector took 28.
A page of 600 KB still takes a whole region, which no budget counts. That case fills its heap under every collector, and `KeyCodes` may make a table of 8 MB after its aggregate has been found full.

A worker gets this G1 if it has three slots or more and under 200 MB of heap for each. One or two slots lose little by a pause of one thread, and roomier heaps seldom need a full collection; those keep [what they had](large-workers.md).
G1 needs more memory beside the heap. After the same cases, a worker of 560 MiB had 562 MiB of private memory with the new code, under a profiler, and 445 with the old.
The JVM gave 46 MB of that to G1. Its mark stack now starts small, and idle zstd contexts are let go; five other cases then left 474 MiB.

The tighter the heap, the more all this gains. With 560 MB, the least for four slots, and 4 million rows ("after" had regions of 4 MB, and ran under a profiler):

| | Before: s, CPU s, full collections | After |
|---|---|---|
| `dedup` | 17.6, 42, 259 | 4.6, 20, 8 |
| `batches` | 125.8, 184, 1,163 | 9.7, 36, 21 |

Cold pages go to disk as they are, so `dedup` now writes 0.38 bytes for each that it exchanges, in place of 0.32.

## Beside DuckDB

`bench/slow/spill.py DIR --parts wide --scale 0.5 --worker-mib 560 --passes 1`: 4 million rows, and 1,120 MiB for each engine. That is a third of the bytes exchanged in `chain`, and more than all of them in `dedup`, so it is not the
quarter that the target names. Every case was its first run on the cluster, the cores were shared, and all rows were equal. Memory counts each worker's 130 MB of mapped files.

| Case | Reckon: s, CPU s, memory GB | Written for each byte exchanged | DuckDB | Times DuckDB's time |
|---|---|---|---|---|
| `batches`, the cluster's first run | 15.2, 53, 1.24 | 0.39 | 5.4, 27, 1.79 | 2.82 |
| `chain` | 18.3, 56, 1.37 | 0.38 | 16.6, 47, 1.86 | 1.11 |
| `dedup` | 3.5, 17, 1.44 | 0.38 | 3.2, 17, 1.58 | 1.10 |
| `group` | 4.6, 18, 1.45 | 0.28 | 2.3, 12, 1.23 | 2.06 |
| `join` | 7.0, 26, 1.48 | 0.36 | out of memory | |
| `number` | 8.0, 30, 1.50 | 0.37 | 12.2, 32, 1.77 | 0.66 |

**The target was missed there:** 49.7 s against 39.5 in total, and two cases over 1.3.

Only `dedup` was run at a quarter, once, with the final code and equal rows: `--scale 2.5 --worker-mib 560`, which exchanges 4.71 GB. The load fell from about 130 to 57 meanwhile.

| | s | CPU s | Memory, GB | Scratch written, GB |
|---|---|---|---|---|
| Reckon | 32.9 | 117 | 1.08 | 1.75 |
| DuckDB | 35.6 | 139 | 1.88 | 5.90 |
| Reckon on a quarter of the rows | 6.0 | 31 | 1.05 | 0.44 |

Four times the rows so took 5.5 times as long, which **misses** the target of five, and 3.8 times the processor time.

## A lost worker

`--parts loss --scale 1 --worker-mib 400`: `chain` on 2 million rows, three workers of two slots, and one killed at 55% of a calm run's time. One run each, with equal rows. The load changed from mode to mode, so compare only within one.

| Edges | Calm: s, GB written, at the peak | With the kill |
|---|---|---|
| keep | 7.8, 0.66, 0.66 | 10.3, 0.76, 0.76 |
| stream | 13.1, 0.65, 0.38 | 19.1, 1.02, 0.78 |
| durable | 13.2, 1.34, 0.95 | 15.0, 1.46, 1.14 |

`bin/faults 61 4 -Dfaults.memory=290m` passed, with 18 published runs and at least 250 MB of blocks on disk. Its three faults paused or cut off nodes and killed none, and workers of one slot keep the serial collector.
The hard night was only tried with 10 million events, which do not spill: 3.9 s with 560 MB and 4.2 with 4 GB. TPC-H was not measured.

## The main job

Four runs of 40 million events on two workers of four slots and 2 GB, which keep the serial collector. The workers took 13.8, 8.9, 7.0 and 6.1 CPU seconds before, and 11.1, 8.4, 6.9 and 6.8 after, the last under a profiler.
The later build has other work too, and these outputs were not compared. The profile has nothing cheap: unpacking Snappy takes 21% of it, routers 6%, and no method behind the scan over about 1%.

## Short runs

At a load of 200, a count of one small file waited 74 to 103 ms for its first task, and `above-own-average` 207 to 285 ms of its 0.5 s. One admission of 208 ms had 87 of binding, 47 of planning, 21 in the ledger, 15 of pinning and 11 at the shelf.
The planner's profile is [as flat as before](fixed-cost.md#what-is-left), and nothing was changed. That case's scans do skip their row groups now. Their largest part is hashing the bytes that they skip, for the run's record of its input.

## What is left

- `batches` stores all rows a second time, between its two windows. The second stage could read the first edge again and repeat the `lag`, which would cost a sort of the keys and save an exchange.
- `group` copies each text three times in its reader: out of the pages, into a store that grows by half, and out again. The collector still took 28% of it with 560 MB. Groups could refer to their pages.
- Large pages of Snappy, which DuckDB writes unless told otherwise, are still unpacked whole.
- The output's zstd and the input's together take a quarter of `dedup`. DuckDB reads the same, but writes Snappy.
