# Where the night's time goes after streaming

## The problem

The targets for 200 one-core workers and 12 billion events were 0.65 of 0.2.0's time, workers idle for at most a tenth of the time before the first
upload, and 1.3 times what 16 workers take for the same share. 0.3.0 missed all three, at 0.74 to 0.90, a fifth, and 1.8.
0.4.0 takes 0.64 in first runs, with little margin, and 0.61 later. **It still misses the other two**, at 0.17 and 1.7.
The runs are in [the manual](earlier-clusters.md#040-against-020). This page accounts for the seconds.

## Each part and its limit

The last runs of each release, at `345c739` and `2419409`. CPU is the mean worker's whole machine, from `/proc/stat`. The 16 workers' is their second run.

| Seconds | 0.2.0 | Now | User | System | Stolen | Idle | On 16 | Its limit |
|---|---|---|---|---|---|---|---|---|
| Admission | 1.5 | 0.5 | 0.1 | | | 0.4 | 0.8 | About 0.3: one survey of all machines and one round. Other runs took 0.6 to 1.6. |
| Scan and first exchange | 13.6 | 8.5 | 4.9 | 2.0 | 1.1 | 0.5 | 6.5 | 1.7 to 3.2 to read 3 GB. With [every step at its limit](scan-task.md) the tasks would save 0.9. |
| Dedup, and moving the rows | 5.5 | 3.6 | 1.7 | 0.7 | 0.4 | 0.8 | 2.1 | 2.8, the mean worker's busy time |
| Tiers, charges, invoices | 7.6 | 3.0 | 1.2 | 0.4 | 0.1 | 1.5 | 1.3 | 1.7, likewise |
| Writing lines, and the commit | 6.8 | 5.2 | 0.6 | 0.4 | 0.1 | 4.1 | 1.3 | The store. Bare uploads of 0.2.0's bytes through gateways in turn took 5.8 to 6.2. |
| **In all** | **35.1** | **20.9** | 8.5 | 3.5 | 1.7 | 7.3 | **12.0** | |

| A worker's CPU seconds by thread | 0.2.0 | Now | On 16 |
|---|---|---|---|
| Tasks and folds | 9.6 | 6.2 | 5.2 |
| The machines' tunnel, and the kernel's workers | 5.4 | 3.8 | 2.1 |
| Network and the worker's core | 2.3 | 1.1 | 0.7 |
| Compiler | 1.2 (first run 3.5) | 0.5 (1.4) | 0.55 (0.8) |
| Garbage collection | 0.7 | 0.35 | 0.2 |

The tunnel's figures include the idle seconds around a run. Among 215 machines it takes 6.5% of an idle core for itself.

## The two misses

**1.3 times 16 workers** would be 15.6 s in that run, and 200 take 8.9 s more than 16. The store has 3.9 of those, since both had the same one and 200 write 12 times as much.
With that alone the ratio is 1.3. The scan has 2.0: the machines are busy for 1.7 s more, and the tunnel and the network thread are what grew most. The dedup has 1.5, and the stages after it 1.7.

**The idle tenth** would be 1.5 s, and there are 2.8. On 16 workers the share is 0.10 to 0.14. What grows is the slowest of many machines:

| Idle seconds | Where | Why |
|---|---|---|
| 0.5 | The scan's end | The last tasks take up to 0.9 s on a slow machine, and only three machines have each file. |
| 0.8 | Dedup | Machines [differ twofold](slow-machines.md). A stolen partition takes 1.1 to 1.5 s to gather from 200 producers. |
| About 0.6 | Charges | The median worker ends after 0.6 s and the last after 1.4. Their input is on one machine, so stealing does not pay. |
| About 0.9 | Three light waits | They take 0.4, 0.5 and 0.6 s, of which 0.1 to 0.2 each is the way of the small values, and most of the rest is the slowest task. |

The last two rows are from one run at `51c2bc6`.

## Each change's own gain

| Change | Gain | How it was found |
|---|---|---|
| [Snappy with vectors](sparse-snappy.md) | 2.7 CPU s a worker | Profiles of real workers: 4.3 s before, 1.6 after |
| [Rows move once, and small values are derived](move-rows-once.md) | 1.5 to 1.9 s | The rules on and off, on 64 workers |
| [The first gateway to answer](late-uploads.md#choosing-the-gateway) | A quarter to two fifths of bare uploads' time | Bare uploads in turn, on 64 workers. Not timed apart in the engine. |
| [The warm-up on whole runs, with the compiler's thresholds](start-up.md) | 1.4 CPU s in a first run | The compiler's threads: 3.2 s before, 1.8 after |
| [A longer warm-up, and a collection after each run](start-up.md#a-real-workers-log) | About 0.4 CPU s in a second run | The compiler's threads: 1.2 s before, 0.75 after |
| [Less work after the scan](after-the-scan.md) | About 0.55 CPU s | One worker's tasks, replayed |
| [Cheap messages](cheap-messages.md) | About 0.6 CPU s | The network and core threads on 64 workers |
| [Stealing at the true price](slow-machines.md) | 0.5 s | The prices in turn, on 64 workers |
| [Fewer bytes in the lines](storing-files.md#fewer-bytes) | 7% of the uploads | Sizes of the files |
| One read for each row group | 0.35 CPU s | The disk's threads on 64 workers, 0.5 to 0.13 |
| [The serial collector](start-up.md#winning-back-the-fixed-costs-of-030) | 0.15 CPU s | One worker on one core |
| [The scan task's other steps](scan-task.md) | 0.2 CPU s | One worker's tasks |
| [Fold on arrival](fold-on-arrival.md) | None | On and off, on 64 workers |
| [Storing outside the slot](storing-files.md) | 0.9 s on 64 workers, within the noise; none on 200 | The last stage |
| Checks that a night is billed once, and confirming files | **A loss** of 0.3 to 0.6 s at the commit | The time after the last file |

## Settings that gained nothing

On 200 workers at `b4e6992`, or `51c2bc6` for the second row, on the same processes in turn. These runs were not audited. Processes that had run three times took 21.5 to 21.9 s with the defaults.

| | Seconds | |
|---|---|---|
| Messages of 400 kB a home, not 128 | 20.8, 21.0 | 0.3 CPU s less, but the dedup took 3.7 and 4.2 s for 3.6, and admission happened to be quick |
| Three partitions a worker, not two | 21.9, 22.7 | The stages after the dedup took 0.7 s longer |
| Tasks of 35,000 rows at least, not 125,000 | 24.3 (a third run), 22.5 | The tiers' tasks were shorter, and their stage was not |
| A flat exchange | 21.5, 20.8 | Within the noise |
| Earlier copies of late tasks, and relays that hold less | 21.6, 22.0 | |

## What is left, by size

| Seconds | What | An idea |
|---|---|---|
| 4.1 | Idle behind the store | None but a larger store, or uploading the columns that need no invoice number before the others |
| 3.4 | A first run's extra time, 1.5 s of it in the scan | The compiler still takes 1.4 s. |
| 0.5 to 0.9 | The tie-breaker's bytes | A prefix was [tried without settling ties](scan-task.md#a-tie-breakers-prefix-tried). |
| Up to 1.0 | Admission on a slow leader | Bind while the survey is under way. |

## Release 0.3.0

On other machines, with seed 73309, in this order. All were audited right. Seconds, and in brackets the last stage with the commit:

| | First run | Second | Third |
|---|---|---|---|
| 0.2.0 | 39.9 (8.4) | 33.3 (7.3) | 29.9 (6.2) |
| `4d24494` | 29.6 (6.2) | 28.2 (8.6) | 27.8 (8.4) |
| `3a6101f` | 33.8 (10.5) | 31.9 (10.7) | 33.2 (12.6) |
| 0.2.0 | 43.2 (11.9) | 37.7 (10.2) | 33.5 (7.8) |
| Bare uploads, afterwards | 9.6 | 10.2 | 12.2 |
| 16 workers at `3a6101f` | 18.5 (2.1) | 17.5 (2.3) | 18.8 (2.4) |

The last of these redid 7% of its work although no fault was injected. The cause is not known.

## Wrong guesses

- **That waits were the idle time.** The chain fell from 18 waits to 8, and the idle share stayed at a fifth. Most of the idling is fast machines waiting for slow ones.
- **That slow machines could be given smaller ranges.** They are [not slow for long enough](slow-machines.md).
- **That the store's time was fixed.** Its processors were 55% busy. In 0.3.0's runs its last stage took 6 to 12 s, and we blamed a store that grew slower. Bare uploads were measured only
  afterwards, so that was never shown. This time they ran between all rows, and were steady.
- **That growth with the cluster was the broadcasts.** Indexing the customers takes [55 to 140 ms](after-the-scan.md).
- **That less compiling is a gain.** Compiling a coordinator's code later (`d9a16d1`) was meant to help a local cluster. With 200 workers the leader's CPU
  in later runs rose from 12 s to 15 and 17, so it was taken back.
