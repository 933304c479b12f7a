# The cores of a close

## The problem

At full size the workers' machines spent about 4,400 core-seconds on a close, which is 34 s of their 128 cores. The dedup stage took 730 ns a row, the charges 4 s, and the lines 5.9 s for uploads that need 3.9.
We looked for the hottest operators. **There are none, and the gain is small:** changes to them took 5% off a replayed task of the dedup stage and 20% off one of the lines, but at most 2% off a whole close, which is inside its noise. A rehearsal of large tasks took off another 2 to 5%.

## How it was measured

A night of only billable events, and a few others, gives tasks of the real size without 95% of the bytes. The generator's SQL got a filter for that.

- **The replay.** A throwaway program took four tasks' input pages from a run with 36 million such rows and 6 million customers. It ran them ten times on one thread, with a worker's compiler flags, under async-profiler.
  A task of the dedup stage had 2.25 million rows and 768 ranges to send to. All builds gave the same digests and bytes. The machine was an AMD EPYC with AVX-512 and so busy that equal rounds differed by a third, so builds ran side by side, and the figures are the parts' times in profiles.
- **The close.** One new worker of 8 slots and 28 GB, on eight cores of an idle machine, closed a prepared night with about 100 million billable rows and 400,000 customers from a folder. That is one real worker's share, without its network.
  Only the tables' counts of rows were compared.

## Where a worker's processor time goes

One close, on an EPYC without AVX-512, in which the profiler saw 106 s:

| | Seconds | |
|---|---|---|
| The dedup stage | 43 | The two dedups 12, routing 8, the join with the customers 4, aggregates 4, ranges 2, reading stored pages 2. Most of the rest is filters and the columns that they unpack. |
| The charges | 13 | |
| Sorting the lines, in folds | 8 | |
| Numbering and writing the lines | 10, and about 5 in native code, mostly zstd | |
| The collector | 6 | |
| The compilers | 6 | |

No method has more than 6% of the dedup stage, and 75 methods have 0.2% or more. We estimate that about 30 values of each row are unpacked and gathered, since several steps read the same rows.

## Each change's own gain

Milliseconds a task in the replay, unless another unit is named.

| Change | What was timed | Before | After |
|---|---|---|---|
| Large scratch arrays are lent again (`f34592d2`) | Making arrays, in the dedup stage | 14 | 5 |
| | MB allocated there | 754 | 443 |
| A dedup's looks search only the hashes that resemble its last rows (`d2d3f6d7`) | All of `Repeats` | 57 | 45 |
| Numbers go to their partitions straight from their batches (`ad85fb64`) | Copying, digesting and scattering | 38 | 37 |
| Busy keys search their cuts together (`7a3443cd`) | Finding ranges, without the first column's index | 17 | 15 |
| CASE and `coalesce` blend numbers (`32a84cdb`) | Choosing, in the lines | 9 | 4 |
| The radix sort deals by the highest digit first (`97828b58`) | Sorting the packed keys | 33 | 24 |
| A sort's rows are first scattered near their places (`3791d009`) | Taking rows, and finding where keys change | 115 | 85 |
| UTF-8 is checked a page at a time (`cf1164c2`) | The customers' scan in the close, task seconds | 1.1 to 1.5 | 0.6 to 0.9 |
| Texts of one length are picked without offsets (`d5e775b3`) | Not timed. Picking them took 2 to 5% of the dedup stage. | | |
| Tasks that start together build a broadcast's table once (`58d800fe`) | Not timed. Every slot of a first wave could build its own, also beside one that was folded ahead. | | |

The third and fourth gain nothing that we can show. The third stays because the sort uses its loop.

| The whole close, four runs each in turn | Without these | With them |
|---|---|---|
| Task seconds | 102.5, 91.9, 94.3, 88.4 | 101.1, 90.9, 87.9, 93.5 |
| Seconds | 14.8, 13.2, 13.8, 13.0 | 14.6, 13.2, 12.8, 13.4 |
| The machine's processor seconds, with the cluster's start | 161, 148, 149, 143 | 159, 146, 138, 145 |

## A real worker takes twice the replay's time

The dedup stage took 220 ns a row in the replay, and 450 in the close. Eight tasks share the caches and the collector, stored pages must be read, and the compiler is cold.
The last part was the largest that could be removed. `Repeats` and `EqualRows` spent 3.3 s in the quick compiler's code, which counts every branch in counters that all slots share.
The rehearsal's tasks were too small to reach those loops, so [the start-up cache](what-to-compile.md) did not know them.

`LargeTasks` now plays a dedup, a range exchange and a sort of 600,000 rows in the rehearsal. In a new JVM that repeats those, the compiler's log shows five of the six loops that we looked at
going from plain code straight to optimised code, where all six had passed through the code that counts.

| The whole close, profiled, three runs each in turn | Without it | With it |
|---|---|---|
| Task seconds | 97.8, 96.9, 84.5 | 92.7, 80.8, 82.9 |
| Seconds | 14.5, 14.4, 12.3 | 14.1, 11.7, 12.0 |
| Tasks' seconds in code that was not optimised, or called from there | 15.1, 15.2, 10.3 | 10.6, 10.4, 8.9 |

It won each pair. But the machine became an eighth quicker inside the second, also for work that had not changed, so **the gain is the 2 to 5% of the other two pairs.**

## The lines

By the planner's arithmetic, the full night has 256 ranges. So a slot writes two tasks' lines, each in three or four files of 12 MB, and a stream to the store carried about 22 MB/s.
A task sent its files in turn, so one that ended late needed 2 s more while its worker's other streams were free.

| Option | |
|---|---|
| **Count streams by file, and send a task's files side by side** (`ab119f32`) | Kept. The store sees no more uploads at once than before, and a last task needs 0.6 s. That is arithmetic: one machine has no such store. |
| Write the largest ranges first | Not built. Ranges are cut from a sample, also inside a large customer, and with two waves there is little to order. |
| Upload each file as soon as it is written | Not built. It would start the uploads about 0.35 s sooner, but an attempt would store while it can still fail or be copied. |
| More streams than slots | Not built. [A small store got slower so](late-uploads.md), and only a large one can tell whether 128 streams fill it. |
| Leave the sort of the lines to their own stage, whose slots wait for uploads | Not built. Folds run beside tasks only in a stage of five waves, and the charges have two. |

## What failed

One close each, in task seconds. The usual flags gave 116 before these and 124 after.

| Idea | Result |
|---|---|
| The JVM's usual limits on inlining | 122 |
| No profiles from the start-up cache | 130 |
| A young generation of 30% of the heap, for at most 15% | 109, and the collector took 4.3 s for 5.9 and 6.5. We left it: more fresh memory and longer pauses are what [hurt on real machines](large-workers.md). |
| Promoting at once, in a replay on four threads | No gain |
| Batches of 2,048 rows, to stay in the first cache | The replay took half as long again, and allocated 1,040 MB. 4,096 to 16,384 rows were alike. |
| A column's extent with a branch in place of `min` and `max` | Alone, 0.4 ns a value for 1.0 under AVX2, but 0.5 for 0.17 under AVX-512 |
| Unpacking without its multiplication where the divisor is 1 | Alone, 0.25 ns for 0.33 under AVX2, and equal under AVX-512 |

We had guessed that the cipher between workers was dear. It is native code, and took 7% of the network threads' time.

## What stands in the way

Each reader of a step's rows makes its own pass, after they have left the cache. One pass for all readers would save perhaps a sixth of the dedup stage, but operators pull their rows, so it needs another way to run a task.
A slot also opens its DuckDB only when a task needs it. That took 90 ms in the small stage that ranks the customers, for which all others wait.
