# The collector and the start of a large worker

## The problem

Workers had been tuned as processes of one slot. A heap above 4 GB got the parallel collector with two threads, and was touched whole at the start.
On [a real machine of eight cores](where-the-time-goes.md) with `--memory 28g`, that went wrong twice:

- **The worker joined after 26 s, of which 23 s went on touching 19 GB.** A close has 60 s in all. On these virtual machines a first touch costs 2.3 to 2.9 processor seconds a gigabyte.
  Eight threads took 7.0 and 9.9 s. A second process right afterwards took 0.5 s, so the cost is the host's, and a benchmark that reuses one machine does not see it.
- **Pauses got sound workers declared lost.** We then tried eight threads, a young generation of 2 GB and no touching. The workers joined within 5 s. But the first touch had moved into the pauses, which took up to 1.3 s,
  and one full collection took 4.8 s. The leader gave a worker up four times in one run, and a stage of 3 s took 11.

## Options

One worker settled 600 million cached events twice on a new local cluster, on an otherwise idle AMD EPYC of 32 cores. The four clusters of eight cores ran at the same time, and those of 32 one after another.
All first runs' tables were equal. These are medians and ranges, in seconds, and the pauses of both runs together. The first round is apart, since only it had memory that was never touched; its host was also busy.

| 8 slots, 9 GB, five rounds | Start | First run | Second | All pauses | Longest pause | First round: start, first run, longest pause |
|---|---|---|---|---|---|---|
| Parallel, 2 threads, touched | 8.1 | 15.1 (14.2 to 16.0) | 13.3 (11.7 to 13.4) | 2.0 | 0.58 to 0.66 | 22.5, 15.5, 0.87, and **lost once** |
| Parallel, a thread a core, 128 MB of young a slot | 8.0 | 15.1 (14.0 to 15.7) | 12.8 (12.3 to 13.1) | 1.7 | 0.30 to 0.37 | 11.5, 19.8, 0.60 |
| **G1, young at most 15%** | 7.9 | 14.8 (14.2 to 15.8) | 13.2 (11.7 to 13.7) | 1.2 | 0.04 to 0.08 | 11.8, 22.0, 0.21 |
| Generational Shenandoah | 8.2 | 15.5 (14.7 to 16.4) | 12.8 (12.2 to 13.5) | 0.05 | 0.004 | 11.6, 20.1, 0.18 |

| 32 slots, 40 GB, three rounds | Start | First run | Second | Longest pause |
|---|---|---|---|---|
| Parallel, 2 threads, touched | **31.9** (the first round), 8.3, 6.3 | 5.9, 5.7, 5.0 | 4.5, 4.1, 3.8 | 0.21 |
| Parallel, a thread a core | 7.1, 6.5, 6.4 | 6.1, 5.5, 5.1 | 4.4, 4.0, 3.8 | 0.09 |
| **G1** | 6.6, 6.5, 6.0 | 5.4, 5.6, 5.3 | 4.6, 4.2, 4.3 | 0.09 |
| Shenandoah | 6.8, 6.8, 6.1 | 5.7, 5.6, 5.3 | 4.3, 4.5, 4.2 | 0.003 |

**No collector is faster than another beyond the noise,** though the parallel one may be 5% ahead in later runs of 32 slots. We had expected G1's barriers to cost more. What differs is the pauses.

G1 is kept, without touching. Shenandoah's pauses are shorter still, but not every JDK has it, and G1's are a tenth of what the leader allows. ZGC was not tried: it has no compressed pointers, with which the start-up cache is recorded.
On fresh memory, leaving out the touch saves 11 s of the start and costs the first run 4 to 7 s, where the run fills its heap. Heaps of up to 4 GB keep the serial collector.

Each variant is only flags in `bin/reckon`. The parallel one was `-XX:+UseParallelGC -XX:ParallelGCThreads=CORES -Xmn…`, and the last `-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational`.

## The cipher

Only the optimising compiler uses the processor's instructions for AES-GCM, and a worker's high thresholds delayed it for about 2.4 GB of TLS. That is nearly a worker's whole share of a close.
Workers and coordinators now compile `com.sun.crypto.provider` at once. Before, that code had 38% of the workers' samples in a close over TLS, and 8% of a leader's while it admitted 200,000 files.

## A hot task borrows

A task's share of the operators' memory was fixed, so a hot one spilled beside slots that used little. A loan cannot be called back, since no operator can be made to spill from outside.

| Option, each only reasoned about | |
|---|---|
| Lend the shares of idle slots, and close those | A hot task reaches its limit while later waves fill the slots. The leader would also have to know. |
| One pool, of which each task is sure of half a share | Where all tasks are large, the first would make the others split their rows twice. A task that fits its share could fail. |
| **Lend up to a quarter of all, while half of all is free** | Kept. Nobody's share shrinks, and at worst 9% of the heap comes out of its spare quarter. |

So a task can have three times its share with 8 slots, and 17 times with 64. Unit tests cover the rule, and **no gain has been measured.** DuckDB's limit for each slot is as it was.

## What is left

- A heap of 32 GB or more has no compressed pointers, so it cannot use the usual start-up cache. It has since got [its own](targets-of-a-bucket.md#a-start-up-cache-for-large-heaps).
- Spill threads do not follow the slots yet. A larger send window [gained nothing](where-the-time-goes.md#what-we-tried-there-and-what-failed).
- On fresh memory and a busy host, G1 still paused for up to 0.86 s. Since then a large heap [is touched in the background](fetching-ahead.md#on-real-machines-it-was-slower-at-first).
- Folding and the played warm-ups were [compared later](targets-of-a-bucket.md#folding-and-played-warm-ups). On one real worker, folds took 12 processor seconds beside 84 in tasks, and only 1.7 of them during the scan.
