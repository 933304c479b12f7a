# The night's roofline in 0.12.0

## The problem

We set out to halve what a night costs against 0.8.0, and **missed every target of time for the main job.** This page accounts for its seconds on one machine, and lists what was tried.

## How it was measured

200 million events (seed 4441) ran on 4 workers of 2 slots, on 8 reserved cores of an Emerald Rapids whose other cores were busy. The input was cached. Three new clusters of 0.8.0 and of `dbc9a2d7`, before a rebase, took turns.
The tables have the means of their first and third runs, which were profiled at 10 ms and equalled the reference. Totals are from the processes' clocks, phases from the runs' details, and idle time from `/proc/stat`.
Third runs took 5.46 to 5.73 s and 4.08 to 4.49 s, and first ones 7.94 to 8.39 and 5.87 to 5.97. [The speed of the job](speed.md#release-0110-against-080) has the ratios of a quiet AMD machine, which are the ones that count.

## CPU seconds

| Part | Third run, 0.8.0 | Now | First run, 0.8.0 | Now | Limit | Source of the limit |
|---|---|---|---|---|---|---|
| Reading | 3.1 | 3.0 | 3.2 | 2.9 | 1.9 | `pread` of the 11 GB in C, on these cores between the runs: 1.8 to 2.2 |
| The input's CRC | 0.9 | 0.6 | 1.1 | 0.8 | 0.4 | The intrinsic alone, on a Zen 4 |
| Snappy | 7.8 | 7.2 | 7.5 | 7.2 | 3.2 | [A C loop without checks](filters-on-codes.md#the-main-jobs-scan-and-its-limit), on one idle core |
| Decoding and filtering | 3.5 | 2.9 | 3.8 | 3.2 | 1.0 | Estimated, at 10 cycles a kept value and 4 a row |
| Routing, digests and packing pages | 3.4 | 2.3 | 3.3 | 2.2 | 0.9 | Plain Java over arrays on a Zen 4, which encodes nothing and simplifies the rules |
| Unpacking pages | 2.3 | 1.2 | 2.5 | 1.4 | 0 | The same |
| Dedups, joins, aggregates, expressions | 4.6 | 3.2 | 5.8 | 4.0 | 1.0 | The same |
| Ranges, sorts, windows | 1.1 | 0.9 | 1.2 | 1.0 | 0.9 | The same |
| Writing Parquet | 1.3 | 1.2 | 1.4 | 1.2 | 0.8 | zstd alone, on a Zen 4 |
| The workers' network and blocks | 1.2 | 1.4 | 1.8 | 1.9 | 0.9 | TLS and system calls alone, on a Zen 4 |
| Their collectors | 0.8 | 0.7 | 1.0 | 0.8 | 0.3 | Estimated |
| Their compilers | 2.0 | 2.2 | 13.0 | 9.3 | 0 | |
| Their other samples | 0.6 | 0.3 | 1.1 | 0.8 | 0 | |
| Their time that no sample caught | 0.6 | 0.7 | 1.1 | 1.3 | 0 | |
| Three coordinators | 2.7 | 2.0 | 5.4 | 3.7 | 0.8 | Estimated |
| The client | 0.9 | 0.3 | 0.9 | 0.3 | 0.1 | Estimated |
| **In all** | **37.0** | **30.0** | **54.1** | **41.9** | **12.2** | 1.5 s on 8 cores |

The profiler caught only three fifths of the coordinators' time in a third run. Of that, planning has 29%, Raft 22%, the compiler 20%, the scheduler 14% and the workers' messages 10%.
Memory is not the limit: the eight cores read the whole input in 0.25 to 0.3 s.

## The wall clock

Seconds, and in brackets the core-seconds that were idle.

| Phase | Third run, 0.8.0 | Now | First run, 0.8.0 | Now | A million events, third run, 0.8.0 | Now |
|---|---|---|---|---|---|---|
| The client's start | 0.32 (1.5) | 0.10 (0.6) | 0.34 (1.6) | 0.10 (0.5) | 0.32 (1.6) | 0.09 (0.5) |
| Up to the first task | 0.69 (4.0) | 0.43 (2.0) | 0.96 (4.8) | 0.63 (2.1) | 0.70 (4.1) | 0.38 (1.8) |
| Scan | 2.73 (0.6) | 2.44 (0.7) | 3.77 (0.7) | 2.92 (0.7) | 0.21 (0.1) | 0.17 (0.1) |
| The dedup's stage | 0.63 (0.3) | 0.60 (0.2) | 1.15 (0.5) | 1.28 (0.3) | 0.15 (0.7) | 0.09 (0.5) |
| Charges, invoices, lines | 1.16 (0.8) | 0.69 (0.5) | 1.72 (1.8) | 0.86 (0.7) | In that stage | |
| Commit and exit | 0.10 (0.4) | 0.08 (0.3) | 0.15 (0.5) | 0.14 (0.4) | 0.09 (0.5) | 0.06 (0.3) |
| **In all** | **5.64 (7.6)** | **4.34 (4.3)** | **8.09 (9.9)** | **5.93 (4.7)** | **1.47 (6.9)** | **0.79 (3.2)** |

Eight cores have 34.7 core-seconds in 4.34 s. Reckon takes 30.0 and 4.3 are idle, which leaves 0.4 for all else on the machine. The small night (seed 5151) was not profiled, and only its first runs were compared.

## The gaps

**Later runs take 0.77 here, and the target is 0.5.** That is 1.5 s or 12.2 core-seconds too many. To be 2.5 times as fast as DuckDB needs about the same, 0.65 of today's time. So over half of these 22.5 would have to go:

| Core-seconds above the limit | Where | What stands in the way |
|---|---|---|
| 7.1 | The scan, with 4.0 in Snappy | On one page, our best loop takes 1.23 times the time of C's. We have not parted the rest into checks, odd tags and busy neighbours. `mmap` would save 5% of the scan, and let a hung disk stop the JVM. |
| 5.2 | Routing, and all work after the scan | Three ways to fuse it [gave 0 to 3% each](planes.md#what-lost). Packing and unpacking pages, of which the limit's program does none, are half of the excess. |
| 4.7 | Idle, or not ours | 2.6 are before the first task, where one thread binds for 0.18 s and plans for 0.18. The ends of all stages have 1.4. |
| 3.3 | Coordinators, network, collectors and the rest | No part has more than 1.2. |
| 2.2 | The workers' compilers | Lower thresholds [take 0.1 s off a later run and add 0.2 to the first](cluster-start.md#the-thresholds-and-the-compilers-threads). |

**First runs take 0.73, and the target is 0.6.** That is 8.6 core-seconds too many. A first run takes 11.9 CPU seconds more than a third: 7.0 in the workers' compilers, 1.7 in cold coordinators, and 3.2 in the workers' other code, which is colder too.
The dedup's stage takes twice its later time. JDK 25's cache holds profiles and no machine code, so each of four workers compiles for itself. Doing so before it joins would only move the time.

**A million events take 0.54, and the target is 0.4.** That is 0.2 s too many. Binding takes 0.18 s and planning 0.13, both on one thread. Two fifths of binding are DuckDB's plans, and no rule has over a sixth of planning.

**On real machines the target was 0.65, and both 0.11.0 and `a9ac5500` took as long as 0.8.0.** [That entry](full-night.md) accounts for it by stage.

## What was tried

The gains come from different machines, many of them loaded, and do not add up.

| Idea | What was done, and its own gain | What lost, or was not built |
|---|---|---|
| 1. Admission off the critical path | [Surveys, parsing and samples side by side](quick-admission.md): 0.64 s became 0.44. [Binding while the files are pinned](fixed-cost.md): 45 ms more. | **Scanning before the later stages are planned was not built.** A scan's filter, columns and routing come from the whole rewrite, after which only 40 ms remain. |
| 2. Fusing the work after the scan | [Borrowed arrays and fewer passes](fewer-passes.md): 0.70 of that work. [Planes](planes.md): 0.9 of that. [Short pages](short-pages.md): 0.83 of a large cluster's dedup. | [One pass for all readers](planes.md#what-lost) gave nothing, unencoded rows at most 3%, and a loop as a generator would write it 50 ms. **Neither a generator nor typed physical operators were built.** Choosing operators is 0.5% of a run. |
| 3. First runs | [Higher thresholds](what-to-compile.md): half of C2's time. Two workers for four in a local cluster of unnamed size, where one process took 9% off. [The start](cluster-start.md) is 0.96 of 0.8.0's, so the gain was not moved there. | [Optimising each loop once](fewer-passes.md#the-compilers-flags-were-taken-back) lost twelve pairs of twelve. Less C1 lost too. |
| 4. The scan | [Pieces that fit the cache](scan-in-pieces.md): 10 to 13%. [Snappy without AVX-512](filters-on-codes.md#without-avx-512): a tenth. Unread bytes are hashed once a run, and are 2% of this scan. | Pairs of tags, and shorter moves. [Leaving columns out still saves no I/O](scan-in-pieces.md#the-unread-bytes) in a folder's only scan, since no cheaper check was exact. |
| 5. At scale | The scan is [bound by the processor](tails-on-132.md), and the exchange costs a worker 3 s. Bare uploads of 27 MB from each of 64 workers [took 7 to 11 s](storing-files.md), and a full night's [27 s where our last stage took 17](full-night.md#100-workers-with-five-times-the-share). | [More waves and earlier copies](before-the-full-night.md#what-lost) were near the noise, in simulation. **Uploads do not begin sooner.** A request that stays open was priced at 1 s, and not built. |
| 6. The client, and idle threads | [Few jars and no libraries](quick-admission.md#the-client): its start fell from 0.32 s to 0.10. | [An idle cluster takes 0.2 of a core](quick-admission.md#idle-threads), mostly for heartbeats. It stayed, since fewer would slow a failover. |
| 7. Five times the share | [One worker has no cliff](planes.md#five-times-the-share): 143 CPU ms for a million events at 300 million, against 152 to 172 at 60 million. [Nor have 100 real ones](full-night.md#100-workers-with-five-times-the-share). | There was nothing to remove. |
| 8. Claims | [Sorted, and looked up](sorted-claims.md): two requests to MinIO for each night that a key meets. The many-night settlement takes [1.17 times the main job](sorted-claims.md#meeting-the-aim). | Small reads were counted only for small nights. |

## What is left

A last search of these profiles found no safe change that is worth more than 2% of a run. The largest were the copy of read bytes to the heap (0.4 CPU s), new arrays that are not borrowed (0.5) and the collector's copying of blocks (0.3).
The larger steps are all of another kind:

- A JDK whose cache holds machine code could take up to 9 CPU seconds off a first run, and more off the start.
- One worker process a machine took 13 to 17% off later runs, and needs something that restarts it.
- A second thread that asks DuckDB for plans ahead would hide about 70 ms of every run.
