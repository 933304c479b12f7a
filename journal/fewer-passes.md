# After the scan: fewer passes, and no new memory

## The problem

In 0.9.0, routing, pages, dedups, joins, aggregates, sorts and writing took about 17 of the workers' 39 CPU seconds in a warm run on 200 million events. Plain Java over arrays
had done a simpler form of that work five times faster, so the plan was to fuse operators and, if need be, to generate code. **The aim was missed: this work now takes
about 0.7 of the time, and not 0.2.** No code is generated.

The profile was flat, with no loop above a twentieth. But the tasks after the scan allocated 16.8 GB for 9.5 million rows, 1,800 bytes a row. Filling a new array of 4,096 numbers
took 1.5 ns a value, and one that was used again 0.3.

## How it was measured

A throwaway program planned that night for four workers of two slots, kept the scan's pages, and replayed all later tasks on one thread with a worker's JVM options. The old and the new build ran at the same
time. **The machine was an Emerald Rapids at a load of 20 to 110 on 32 threads**, and equal builds side by side differed by 3%, but by a fifth from one minute to the next. So only ratios within a
row mean anything. Every build gave the same digests on all edges until the sample's choice of rows changed.

| Milliseconds, each stage's best of three or four | 0.9.0 | New | Ratio | GB allocated |
|---|---|---|---|---|
| Borrowed arrays, packed rows in buffers, late right sides, probes without branches | 10,890 | 8,964 | 0.82 | 7.3 |
| That with numbers in lanes, and the new aggregates of this release | 12,419 | 11,281 | 0.91 | 7.4 |
| That without the lanes' first fill, and with samples of candidates, one filter for repeats, and borrowed arrays in expressions | 10,855 | 8,271 | 0.76 | 5.5 |
| The same, another time | 12,259 | 8,972 | 0.73 | 5.4 |
| That with rows moved early, and every digest taken as rows come | 11,476 | 8,831 | 0.77 | 5.1 |
| That with packed rows digested as they are encoded | 12,720 | 9,046 | 0.71 | 5.0 |
| **That with `Rivals` (kept)** | 12,720 | 8,888 | 0.70 | 5.0 |

In the first four rows the new build also ran a profiler, which costs about 3%. We did not find out why the second is worse than the first, so **the lanes' gain in the whole is not shown**, only that in their own loops.
From the second row on, the new build has this release's other changes to aggregates and joins. The collector's time, which is not in these figures, fell from 340 to 148.

## Each change's own gain

These are the parts' times in profiles of that replay, unless they say otherwise.

| Change | Before | After |
|---|---|---|
| `Scratch`, and a `BatchBuffer` that holds rows packed: the collector | 256 | 168 |
| `HashSlots.findAll` and `KeyRuns`: probing hashed join tables | 780 | 490 |
| `Lanes`: packing the rows that go on | 644 | 300 |
| `Lanes`: unpacking whole columns and chosen rows, with more columns unpacked twice | 1,480 | 1,000 |
| A sample counts only the rows that `Repeats` names, in the plan that sampled all charges | 746 | Under 240 |
| One filter for up to 500,000 hashes, without ordering them | 411 | 264 |
| `Hexadecimal`, in a cluster's profile: packing the ids | 234 | 146 |
| Digests while a batch is in the cache, runs counted first, and small dictionaries by a mask: routing a scan's row to 24 and to 264 partitions, in ns | 169, 243 | 149, 196 |
| Rows move early at up to 1.5 times the window's bytes, not 1.25: the whole replay | 6,851 | 6,467 |
| `Rivals`, which compares a column at a time: the dedup's stage | 4,100 | 3,995 |
| Trials of the output's encodings on 8,192 values, except for the dictionary. The output kept its size. | 399 | Not measured. It was 126 with the dictionary's as short. |

Moving rows early also halves the bytes that are encoded after the scan, and removes a stage that all slots wait for. The night on four workers stood at 1.32, and larger clusters had that plan already.

## Borrowing arrays

The usual rule, that a batch lasts until the next is asked for, would make every operator that keeps rows copy them, and one that forgot would give wrong answers. So the reader
opts in. `Scratch.view` gives the same batch with its deferred columns made in borrowed arrays, for a reader that keeps nothing. With assertions on, arrays are overwritten when they come back.
The price is that a column with two readers is unpacked twice.

A join's right side was at first copied late whatever its type, and sized by the table's mean. A hot key with the longest text would then have filled a buffer far beyond its budget, so text is copied at once.

## Packing numbers

Nanoseconds a value in the cache, with AVX-512, and in brackets with AVX2.

| | Unpack 4,096 | Pack 4,096 | Unpack 80 |
|---|---|---|---|
| One after another, as before | 1.15 (1.15) | 1.15 (1.2) | 1.5 |
| The same, four from one load | 0.73 (0.86) | | 1.1 |
| **In lanes, 12 or 21 bits** | 0.32 (0.54) | 0.41 (0.58) | 0.9 to 1.9 |
| A plane for each byte, 22 bits, while the first row took 2.1 and 1.6 | 1.17 (1.56) | 1.06 (2.36) | 3.1 |

The compiler vectorises the lanes by itself, so they need neither the Vector API nor a trial at the start. They serve from 512 numbers on, and cost 0.4 bytes on a row of 29.6. On 132 machines a scan's pages
have about 340 rows, so **the first exchange there does not use them.** The planes were first 3.9 ns for 40 bits, since a load of unsigned bytes into longs is not vectorised.

## The compiler in a first run

A first run's tasks took about as long as a second's. The difference was the compiler itself: 12.7 s of C2 and 3.9 of C1 in four workers, in a profile by the method being compiled.
One plain loop that compacts two arrays took C2 130 ms in each process. Loops are unswitched, peeled and predicated, each a copy, and a loop over a batch was optimised twice: on the stack after 40,000 turns, and with its method.

One worker of two slots on 40 million events, the four variants side by side, twice, at a load of over 100. CPU seconds:

| | First run | C2 in it | Second | Sixth | Tasks in the sixth |
|---|---|---|---|---|---|
| 0.9.0's flags | 11.9, 12.6 | 3.4, 3.4 | 7.8, 8.1 | 6.8, 6.3 | 5.6, 5.3 |
| Without four optimisations of loops | 11.0, 11.9 | 2.7, 2.8 | 7.8, 7.9 | 6.8, 6.5 | 5.8, 5.5 |
| A method after 20 calls and 60,000 turns, and a loop alone after a million | 10.7, 12.1 | 2.3, 2.8 | 7.9, 8.0 | 6.8, 6.3 | 5.8, 5.3 |
| Both (kept at first) | 10.5, 11.2 | 1.8, 1.9 | 7.9, 8.0 | 6.9, 6.6 | 5.8, 5.5 |

It is a trade: **11% off a first run, and 2 to 5% more for a sixth.** We took it since a night is a first run, and [took it back](#the-compilers-flags-were-taken-back). On 200 million events and four workers, one after the other, the first runs' time outside tasks was 18.6 and 18.9 s
against 24.1 and 21.9, but the tasks were slower in five of six runs, by 6 to 20%, on cores whose neighbours changed. That needs a quiet machine, and so does the idle warm-up under these thresholds.
The cluster's start took 13.4 and 18.2 s against 13.5 and 14.4, with 81 and 90 CPU seconds against 85 and 86.

**Losers.** 600,000 turns for a method left tasks 40 to 60% slower in all three runs. Higher thresholds for C1 took a quarter off its time, but tasks seemed 3% slower. Less unrolling made them a tenth slower.

**One process for the machine** was measured in the same two rounds, and is not the default, since a crash would lose all work:

| | Start, s (CPU) | First run, s (CPU of all) | Third run |
|---|---|---|---|
| Four workers of two slots | 13.4 (81), 18.2 (90) | 8.8 (59), 10.7 (58) | 5.1 (34), 6.6 (38) |
| One of eight | 11.4 (45), 8.6 (39) | 8.4 (44), 6.6 (39) | 5.6 (34), 5.3 (32) |

## Five times the share

The disk had no room for 300 million events a worker, so memory and events were both cut to a sixth: four workers of one slot and 680 MB, with 50 million events each, against 10 million. A warm run of each,
on the loaded machine, in CPU ms for a million events:

| | Scan | Later tasks and folds | Routing | Collector | Blocks to disk | Network | All, by the processes' clocks |
|---|---|---|---|---|---|---|---|
| 10 million a worker | 123 | 42 | 18 | 8 | 0 | 19 | 247 |
| 50 million | 110 | 37 | 19 | 14 | 1.4 | 10 | 212 |

**There was no cliff to remove.** No operator spilled, since the planner makes more partitions. Blocks go to disk, and full collections grow. The small night's fixed costs flatter the large one. This did not test a disk without spare page cache, 100 workers, or the 6 million customers.

## What was not built, and what is left

Most of these were [tried later](planes.md).

| Idea | Why not, or what it might give |
|---|---|
| Generated code | By a rough count of instructions, a fused charges stage would take two thirds of tuned loops' time. It would not touch pages, sorts or Parquet, and each process would compile it anew in every run. |
| One pass for all readers of a step | **The best idea left.** We first put it at 3%. But unpacking is a quarter of the final profile, and about a third of that repeats another reader's. Steps that end in an edge or an aggregate could take each batch in turn, through one view. |
| Rows that stay on their worker, unencoded | With rows moved early, one such edge is left, which we put at 4%. Held unpacked, they would take four times the memory. |
| Physical operators in typed fields of the plan | No time is spent on choosing, so it would be for the code's sake. |
| Less for C1 | It is now half of a first run's compiling, spread over Netty, the JDK and ours. |
| Lanes across the small pages of one flush | It would bring the first exchange of large clusters what small ones gained. |
| The last stage | It is a third of what is left: a quarter of it zstd, and two fifths the sort and its copies, whose columns outgrow the second-level cache. |
| Flushing a scan's rows at 200 kB a partition, or trying encodings on 8,192 values only | The first gained nothing. The second missed the dictionary of amounts, and the output grew by 3 to 4%. |

## The compiler's flags were taken back

The flags that optimise each loop once were chosen by running two clusters side by side on a loaded machine. We then timed them on a quiet AMD EPYC: `aa8d3bcf` with
either set, in turn, four fresh clusters each, 200 million events (seed 31877), 4 workers of 2 slots on 8 cores, with checked output.

| Seconds | First run | Second | Third |
|---|---|---|---|
| 0.9.0's flags | 5.75, 6.02, 6.09, 5.77 | 3.93, 4.87, 4.19, 4.07 | 4.19, 4.18, 4.27, 3.66 |
| The new flags | 6.45, 7.03, 6.56, 5.97 | 4.56, 5.38, 4.77, 4.68 | 4.38, 5.51, 4.77, 4.78 |

The new flags lost all twelve pairs, by 10% on a first run and 14% later, and used more processor time too. So the launcher has 0.9.0's again. We have not found why the first comparison
said otherwise. It ran on an Intel processor, and on a machine that was so busy that compiling may have cost more than slow loops. `aa8d3bcf` has the flags.
