# Work larger than memory, measured at size

[The exchange](write-once.md), [wide rows](wide-rows.md) and [small heaps](small-heaps.md) were mended on a crowded machine, and mostly on small input. This entry has the targets' figures, two further changes, and the account of each miss.

## Method

The commit is `a82e7e5c`, from before large scans were cut into half as many tasks. An otherwise idle AMD EPYC of 32 virtual cores ran four measurements at once, each on its own eight cores. They slow each other: DuckDB took 10.2 to 14.8 s for the same TPC-H, depending on its neighbours.
All folders were in memory, so a spill waited for no disk. That favours DuckDB, which spills up to twelve times as much.

    taskset -c 0-7 python bench/slow/spill.py DIR --parts wide growth                              # 27 million rows
    taskset -c 0-7 python bench/slow/spill.py DIR --parts wide growth --cases group --scale 4.2    # 34 million

Each engine had a limit of 1,500 MiB, which is at most a quarter of the bytes exchanged. Reckon had two workers of four slots, whose peak counts their mapped files and leaves out the coordinators. The engines took turns, and all rows were equal.

| Case | GB exchanged | Reckon, s | DuckDB, s | Ratio of medians | Peak of memory, GB: Reckon; DuckDB | Peak of scratch, GB | Written for each byte exchanged | Times a quarter of the rows |
|---|---|---|---|---|---|---|---|---|
| `batches` | 12.9 | 35.7, 31.7, 34.5 | 53.9, 54.5, 49.6 | 0.64 | 1.68; 3.28 | 4.8; 12.1 | 0.38 | 4.8 |
| `chain` | 24.0 | 51.9, 44.8, 43.6 | out of memory | | 1.75 | 8.9 | 0.37 | 4.6 |
| `dedup` | 6.4 | 11.6, 12.4, 12.6 | 21.7, 19.4, 21.8 | 0.57 | 1.69; 2.52 | 2.3; 6.0 | 0.37 | 4.3 |
| `group` | 6.5 | 21.4, 18.7, 17.9 | 15.7, 14.9, 13.1 | 1.25 | 1.56; 2.07 | 1.6; 9.4 | 0.25 | 4.6 |
| `join` | 10.6 | 19.4, 19.4, 20.2 | out of memory | | 1.76 | 3.2 | 0.30 | 4.4 |
| `number` | 6.5 | 23.0, 23.1, 18.8 | 98.0, 90.8, 92.6 | 0.25 | 1.65; 3.03 | 2.4; 30.0 | 0.38 | 4.5 |

The four cases that both finished take 0.48 of DuckDB's time. **`group` is at its limit of 1.3:** its three pairs gave 1.36, 1.26 and 1.37. The written bytes are the workers' own count, after compression.
Four times the rows take under five times as long in every case. The 5.5 of the last entry was one run on a crowded machine.

## The texts of groups

A table of groups kept its texts in one array that grew by half, and gave them out 16,384 at a time. Such arrays take whole regions of a small heap, and the budget had to allow for the old and the new one at once.
Now they lie in chunks of 64 KB (`WordStore`), and leave in batches of 384 KB. A word may span chunks, so it still costs one offset.

At first the budget went on allowing 2.5 times for the texts. With 27 million rows the planner is at its most partitions, and tasks spilled 174 MB. Texts are now counted once. The planner still allows 2.5 times, which only makes partitions smaller.

`group` had taken 1.68 times DuckDB's time, in one run with fewer rows. **The old and the new code were not timed in turn,** so not all of the difference need be theirs.

The collector is what is left. Between the two steps, it stopped each worker for a quarter of a run: 10 s of young collections and 5 s of full ones, over two runs and two workers. A worker allocates about seven bytes for each that it exchanges,
and no place has over 14% of that. **A wrong guess** was that slots wait for withheld blocks, and should be sent their next tasks earlier. On the quiet machine they were busy for 87% of that stage.

## Picked values that do not fit

`lag`, `lead`, `first_value`, `last_value` and `nth_value` held their argument for a whole partition. Most are [spread](spread-windows.md), but not `lag` with `IGNORE NULLS`. Where its values did not fit, DuckDB got them, and failed on long texts.
Frames never move back, and so neither does the picked row. `SlidingPicks` therefore reads the sorted rows from the disk beside the output, and holds one batch for each of up to four readers.

| 280 MB of texts in one partition, on a worker of 700 MB; single runs on a crowded machine | Before | After |
|---|---|---|
| Texts of 512 bytes | 30.6 s | 7.0 s |
| Texts of 9,600 bytes | DuckDB ran out of memory after 40 s | 6.3 s |

The first report spoke of a full heap. Its script was lost, and we did not meet that failure, with texts of up to 96 KB.
To test the class, every such call of the windows' tests was sent through it once. That found a batch of numbers in which no row is picked, which the class's own test had missed.

## TPC-H: missed

`bench/tpch.sh DIR --no-spark`, on four workers of two slots. Its passes had been reusing each other's stored work, and now the shelf is emptied before each query.

| Seconds for all 22 (CPU seconds, with the clients) | First pass | Second | Third |
|---|---|---|---|
| Reckon | 20.3 (132) | 15.7 (100) | 14.1 (89) |
| DuckDB | 10.5 (75) | 10.2 (74) | 10.2 (74) |

So a warm cluster takes 1.4 to 1.5 times as long. A slightly earlier build, `a1dc032c` with the chunks, ran in turn with 0.15.0 on three sets of cores, all busy at once:

| Second pass | First turn | Second turn |
|---|---|---|
| 0.15.0 | 18.5, 18.0 | 16.3 |
| Now | 19.3 | 17.4, 17.1 |
| DuckDB, just before each | 14.3 to 14.5 | 13.9 to 14.3 |

That is 1.2 to 1.3 times DuckDB, and **5 to 6% slower than 0.15.0,** or 45 ms a query. No one cause showed. The look at the shelf takes 3 to 11 ms before the first task, and stored work 1% of the processor time. The rest was not found.

Of the third pass's gap of 3.9 s, about 2.7 pass before the first task, by arithmetic: 22 admissions of about 0.12 s, in which most cores idle. The tasks also do work that DuckDB does not. In a profile of a second pass on a crowded machine,
8% went on reading and hashing the bytes that no query wants, [for the run's record](bugs/input-that-nothing-checked.md), 5% on the collector, 5% on the compiler and 11% on the network's threads.

## Short runs: missed

| Milliseconds before the first task | 0.15.0 | Now |
|---|---|---|
| The twenty reports on a new cluster, median | 143 | 161 |
| `small-run` | 42, 43, 45 | 42, 44, 43 |
| `above-own-average` | 108, 103, 94 | 100, 110, 99 |

The wait is **not halved.** The 250 ms of the target came from a crowded machine. In three reports binding took 87 to 97 ms, planning 12 to 39, the ledger 6 to 8 and the shelf 2 to 7.
A profile of the binder on one small statement is flat: DuckDB's own statements and plans take half of it. Halving needs the bound pipeline of an earlier run to be kept, or its statements bound side by side. Neither was built.

`above-own-average` takes 0.26 s, where 0.15.0 takes 0.39 and DuckDB 0.05. It waits 0.10 s for its first task. Then each of its two scans hashes the row groups that it skips. To let only one scan of a source do that would halve this cost, and was not tried.

## The hard night: missed

    reckon bench --hard --events 2e8 --seed 73301 --workers 2 --slots 4 --worker-memory 560m --runs 3

| Each worker | Seconds | CPU seconds | Peak of scratch, GB |
|---|---|---|---|
| 4 GB | 9.4, 6.5, 6.4 | 61, 42, 41 | none |
| 560 MB, the least for four slots | 16.8, 15.3, 14.4 | 99, 86, 80 | 0.68 |

That is **2.3 times,** where the limit is two, and 1.8 in a first run. All tables equalled the reference's. The processor time doubles too, so the cause is work and not waiting.
That run was not profiled, but a smaller one was.

### Where the processor time goes

It has **half the night on one such worker,** so each worker has as many events as above, but sends none to another. The code was `4775b85c`, on six cores of a crowded machine, with all folders in memory.

    reckon bench --hard --events 1e8 --seed 73301 --workers 1 --slots 4 --worker-memory 560m --runs 4

Each size had two clusters, in turn, and all tables equalled the reference's. The six warm runs took 25.9 to 29.6 CPU seconds with 560 MB, and 14.0 to 18.3 with 4 GB. That is 1.7 times, where the whole night had 2.0.
The table has one run of each, the second cluster's fourth. The worker's rows come from async-profiler's `ctimer`, the coordinators' from `/proc`, and the last is what remains of the total.
The last column is a control: 560 MB with `RECKON_JAVA_OPTIONS='-Xms2700m -Xmx2700m'`, which keeps the small worker's plan, spills and collector, and gives it a large heap.

| CPU seconds | 560 MB | 4 GB | Gap | 560 MB with a large heap |
|---|---|---|---|---|
| The collector's threads | 5.7 | 0.2 | **5.5** | 0.1 |
| The JVM's barrier at the entry of compiled methods | 1.6 | 0.0 | **1.6** | 0.0 |
| Unpacking Snappy | 4.2 | 2.6 | **1.6** | 2.8 |
| Writing and reading 275 MB of blocks | 0.6 | 0.0 | 0.6 | 0.5 |
| The rest of the tasks, of which there are 271 against 155 | 9.9 | 9.0 | 0.9 | 10.5 |
| The compiler | 0.5 | 0.3 | 0.2 | 0.5 |
| The network's threads and the worker's others | 1.0 | 0.5 | 0.5 | 1.0 |
| The coordinators | 3.0 | 2.2 | 0.8 | 2.9 |
| The client, and what the profile missed | 1.1 | 1.0 | 0.1 | 1.1 |
| **In all** | **27.6** | **15.8** | **11.8** | **19.4** |

**The collector is 60% of the gap,** with the barrier, through which a method passes on its first call after a marking has begun. By `/proc`, its threads took 5.3 to 6.4 s in the six warm runs, against 0.2 to 0.4.
The heap of 252 MB has 301 to 351 young collections in a run and 12 to 25 full ones, which stop all slots for 1.8 to 2.3 s. The large heap has at most eight in all.
In the first cluster's log, half of the young ones were set off by an array of half a region or more, and three in five ran out of room to copy into. G1 itself is not the cause: with it, 4 GB took 14.4 to 17.6 s.

**Snappy was not suspected.** A heap under 1 GiB never tries the vector code (`IdleWarmUp.LEAST_HEAP_FOR_TRIALS`), on the ground that it scans too little, yet this one scans as much as the large one.
To lower that limit was not tried. The gain may be less than 1.6 s, since the first large cluster chose another of the vector ways, and gained little by it.

**Spilling is 5%,** though no write waited for a disk here. No task spilled its rows; only blocks went to scratch. In task seconds, which include the pauses, the main scan took 13 against 8.9, the dedup's stage 5.4 against 1.8, and all others 6.7 against 2.5.

What remains unexplained:

- The last five rows, 2.5 s of the gap, are placed but have no proven cause. They stay with a large heap, so the plan's many small tasks are the likely one. But 0.9 s is less than the large worker's runs differ by.
- We did not find which arrays fill the heap.
- The whole night's gap is about 20 s for each worker, and this one is 12. Two workers on the half night had a gap of 15 s in all, of which the collector's threads took 6.9 and the network's 1.4. So the shares are like these, but the rest of the whole night's gap was not measured.
