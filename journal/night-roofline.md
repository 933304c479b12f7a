# Where the night's time goes after streaming

## The problem

The target for 200 one-core workers and 12 billion events was 0.65 of 0.2.0's time, with workers idle for at most a tenth of the time
before the first upload. **Both were missed.** First runs take 0.74 and 0.78 of the time and later ones 0.90, and workers idle for a fifth.
The runs are in [the manual](../docs/benchmarks-at-scale.md#this-release-against-020). This page accounts for the seconds.

## Each part and its limit

Third runs of the first round, at `345c739` and `4d24494`. CPU is the mean worker's whole machine, from `/proc/stat`.

| Seconds | 0.2.0 | Now | User | System | Stolen | Idle | Its limit |
|---|---|---|---|---|---|---|---|
| Admission | 1.0 | 1.4 | 0.1 | 0.1 | | 1.2 | About 0.3: one survey of all machines and one round |
| Scan and first exchange | 12.3 | 9.5 | 5.8 | 1.9 | 1.1 | 0.7 | 1.7 to 3.2 to read 3 GB; 2.9 is the scanner's own CPU, of which Snappy has 1.6 against [a roofline](sparse-snappy.md#the-roofline) of 1.1 |
| Dedup, and moving the rows | 4.6 | 5.3 | 2.0 | 0.8 | 0.4 | 2.1 | 3.2, the mean worker's busy time |
| Tiers, charges, invoices | 5.7 | 3.2 | 1.5 | 0.2 | 0.1 | 1.4 | 1.8, likewise |
| Writing lines, and the commit | 6.2 | 8.4 | 0.5 | 0.6 | 0.1 | 7.2 | The store. 97% of the files were in after 5.0 s, and the last after 8.2. |
| **In all** | **29.9** | **27.8** | 9.9 | 3.6 | 1.7 | 12.6 | |

0.65 of 29.9 is 19.4 s, which is just when the last stage begins. So with a store that takes 6 to 8 s, everything before it must fit in 11 to 13 s,
and the mean worker is busy for 14 s in that time. Removing every wait would not be enough.

| A worker's CPU seconds by thread | 0.2.0 | Now |
|---|---|---|
| Tasks and folds | 9.35 | 6.86 |
| The machines' tunnel, and the kernel's workers | 4.7 | 3.5 |
| Network and the worker's core | 2.2 | 1.2 |
| Compiler | 0.9 (first run 3.2) | 0.7 (1.8) |
| Garbage collection | 0.65 | 0.78 |
| Reading the disk | 0.44 | 0.11 |

## Each change's own gain

| Change | Gain | How it was found |
|---|---|---|
| [Snappy with vectors](sparse-snappy.md) | 2.7 CPU s a worker | Profiles of real workers: 4.3 s before, 1.6 after |
| [Rows move once, and small values are derived](move-rows-once.md) | 1.5 to 1.9 s | The rules on and off, on 64 workers |
| [The warm-up on whole runs, with the compiler's thresholds](start-up.md) | 1.4 CPU s in a first run | The compiler's threads: 3.2 s before, 1.8 after. The warm-up without the thresholds gave nothing. |
| [Cheap messages](cheap-messages.md) | About 0.6 CPU s | The network and core threads on 64 workers, 1.7 to 1.1 or 1.2 |
| One read for each row group | 0.35 CPU s | The disk's threads on 64 workers, 0.5 to 0.13 |
| [Fold on arrival](fold-on-arrival.md) | None | On and off, on 64 workers |
| [Storing outside the slot](storing-files.md) | 0.9 s on 64 workers, within the noise; none on 200 | The last stage |
| Checks that a night is billed once, and confirming files | **A loss** of 0.3 to 0.6 s at the commit | The time after the last file: 0.1 s before, 0.2 to 0.6 now, and more in admission |

## The store

The last stage took, in the order of the runs: 8.4, 7.3, 6.2 s (0.2.0); 6.2, 8.6, 8.4 (new); 10.5, 10.7, 12.6 (new); 11.9, 10.2, 7.8 (0.2.0). Bare uploads of
as many bytes then took 9.6, 10.2 and 12.2 s. The store grew slower over the half hour, and that hides any difference between the releases. In later runs
the new one's median is 2 s worse, and **we have not shown that this is the store's doing alone**. Bare uploads between all runs would tell.

Up to the last stage, later runs take 0.77 of 0.2.0's time, and first runs 0.75.

## What is left, by size

| Seconds | What | An idea |
|---|---|---|
| 1 to 3 | The last few uploads | Copy an upload that is late against its stage's. No copy of a lines task was made in the runs that we looked at. |
| 2.7 to 3.5 | Idle in the dedup and the stages after it | Each worker has two equal tasks, and machines differ by a factor of 2: the median dedup task takes 1.1 s and the slowest 2.9. Give slow machines smaller ranges. |
| 3.5 | The tunnel, which is paid by the packet and the byte | Fewer bytes in the first exchange; a tie-breaker's prefix was [priced](cheap-messages.md#priced-and-not-built) at 0.35 to 0.7 s. |
| 1.1 | Expressions that DuckDB evaluates, with the copies to and from it | `round` of decimals in Java |
| 1.0 | Admission | Binding and planning take 0.4 s each. |

## Wrong guesses

- **That waits were the idle time.** The chain fell from 18 waits to 8, and the idle share stayed at 0.19 to 0.24. Most of the idling is fast machines waiting for slow
  ones in the three heavy stages, which no wait's removal changes. The light waits cost 0.1 to 0.3 s each.
- **That growth with the cluster was the broadcasts.** On 16 workers the same share takes 17.5 to 18.8 s, against 32 to 34 on 200. Of that difference the store has about 9 s,
  the dedup 1.7, the scan 2 and the stages after the dedup 1.7.
- **That less compiling is a gain.** Compiling a coordinator's code later (`d9a16d1`) was meant to help a local cluster. With 200 workers the leader's CPU
  in later runs rose from 12 s to 15 and 17, and a local cluster's whole run showed no gain, so it was taken back.
