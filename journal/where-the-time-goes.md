# Where the time goes, from a bucket

**At full size, a prepared night closed in 82 and 85 s, where the target is 60. Unprepared it took 383 s.** These are single runs, and they include starting the workers.

## The questions

One machine cannot show what a link carries, what a store of many machines gives, or what a worker of eight slots does with its share of 30 billion events.
So two such workers first tried the scripts, the links and [the start and pauses of a large heap](large-workers.md). Then sixteen ran the full night, to show where the time of an unprepared run goes, and of a close.

## The machines and the night

The night had 30 billion events of seed 7309, in 86,402 uneven Parquet files of 1.69 TB. Sixteen workers had 8 virtual cores and `--slots 8 --memory 28g`, and three coordinators 4 cores.
The store was MinIO on 112 machines of 2 cores, in sets of eight with one parity shard, over plain HTTP. The code was `1528cacf`, and the steps those of [`deploy/night.sh`](../docs/procedures.md#measuring-on-real-machines).

The machines were AMD EPYC, and far from equal. Their hosts took 1 to 50% of a worker's time, and three or four workers were two to four times slower than the rest. Traffic went through tunnels on the machines' own cores.
Each run had new workers and a leader that stayed up. Page caches were not emptied: the store's memory holds under half of the night, but may have held stored rows. 0.15.0 was not run.

The audit found all five runs right, each with 1,302,690,412 invoice lines.

| Run | From the workers' start, s | From submission | Fetched, GB | The limit, s | Times the limit |
|---|---|---|---|---|---|
| Unprepared | 383 | 371 | 1,547 | 315 | 1.2 |
| Preparing 99% of the files, partly beside their upload | | 412 | 1,530, stored as 44.3 | 300 | 1.4 |
| **The close,** submitted when all workers had joined | **81.6** | 72.3 | 60.8 | 34 by cores, 17 by bytes | 2.4, 4.8 |
| The close, submitted as they started | 85.0 | 83.3 | 60.6 | | |
| Unprepared but storing its rows, with later code | 418 | 415 | 1,547 | | |
| The same night again after that, with no late file | 72.2 | 69.8 | 45.4 | | |

A close had 864 late files, among them a corrected one, and one file withdrawn. What the first close had stored was deleted before the second. Preparing and closing fetched 1.03 times the bytes of one run, and wrote 0.03 times.

**How the limits were counted.** The best rate that the store kept up was 5.1 GB/s, while preparing. curl got 3.8 GB/s from it, so this is a measured rate and not a proven ceiling. An unprepared night needs 303 s at that rate,
and then 12 s of all cores. A close needs 12 s to fetch, 3 s to move the dedup's 24 GB at the 550 MB/s that one link has carried, and 2 s to write 11 GB. But the workers' machines spent 4,380 core-seconds on it, which is 34 s of 128 cores.

## The table

Shares are of the time from a phase's start until 90% of its machines were done. Cores come from `/proc/stat` twice a second, and slots from a thread dump each second. *Other* is nearly all the tunnels. No machine waited for its disk for over 1%.

| Phase | From, s | Half, 90% and all machines done | Tasks: median, slowest 1% | Cores: Reckon, other, stolen, idle | MB/s a worker: in, out | Slots | Why the last were last |
|---|---|---|---|---|---|---|---|
| **The close** | | | | | | | |
| Workers and client start | -9.3 | All had joined by -1.5 | | | | | In the other close, 15 joined in 3 to 6 s and a slow machine in 9 |
| Admission | 0 | 8.0 | | 16, 1, 8, 75% | 2, 0 | Free | Waiting for the leader: 3.9 s to bind, 1.3 to pin, 0.9 for the shelf, 0.8 for samples |
| Scan and first exchange | 8.8 | 40.4, 41.1, 41.3 | 2.6, 8.9 s | 35, 13, 12, 40% | 192, 72 | 46% wait for stored rows, 18% for late files, 32% run | No tail. The slowest machine did 35 tasks, and the usual one 89. |
| Blocks still under way | 41.3 | 44.9 | | | | All wait for input | Not measured; probably the slow machines' queues |
| Dedup and second exchange | 44.9 | 58.9, 59.5, 59.6 | 1.8, 6.6 s | 50, 10, 8, 32% | 108, 109 | 53% run, 47% are free | Quick machines did up to 40 tasks and slow ones 12 to 20, so they first fetched the slow ones' input |
| Charges and numbers | 60.2 | 64.1, 64.6, 64.6 | 0.5, 1.0 s | Charges: 83, 1, 6, 11% | 5, 6 | 78% run | Slower machines |
| Lines, to the store | 64.9 | 69.4, 71.0, 71.1 | 1.7, 2.8 s | 38, 4, 7, 51% | 6, 108 | 46% run, the rest are free while files upload | More work: 28 tasks against 25 |
| Commit | 71.1 | 72.3 | | 4, 1, 2, 92% | | Free | |
| **Unprepared** | | | | | | | |
| Admission | 0 | 31.8 | | 17, 3, 14, 66% | 13, 0 | Free | 24 s of footers, with the store's cores 42% busy |
| Scan and first exchange | 32.6 | 335.0, 344.0, 347.8 | 27.5, 58.8 s | 15, 18, 15, 52% | 330, 9 | 90% wait for the store, 6% run | A task of 34 s that began late |
| Dedup and second exchange | 347.8 | 358.4, 360.2, 360.4 | 1.8, 6.4 s | 51, 9, 7, 34% | 107, 109 | 60% run | As in the close |
| Lines, to the store | 364.9 | 368.9, 369.9, 369.9 | 1.6, 2.9 s | 46, 5, 7, 41% | 3, 177 | 48% run | A task that began late |
| Commit | 369.9 | 370.9 | | 8, 3, 4, 85% | | Free | |

## What it says

**Tails are short, and machines mostly wait.** In the close, cores were idle for 48% of the time. So the next gains lie in how the work is ordered, and not in faster operators. These are estimates, largest first:

| Seconds | What stands in the way | What would remove it |
|---|---|---|
| 15 to 20 of the scan's 32 | Stored rows come at 1.9 GB/s from a store that gives 5. A task asks for its rows only once it has its slot. | Fetch a slot's next task while it computes |
| 10 of 17 | Starting and admitting come one after the other, and the workers idle through admission. | List, bind and read the shelf while the workers start |
| 10 of the dedup's 18 | Each machine is home to an equal share of partitions, whatever its speed. Blocks reach the slow ones late, and are fetched back from them. | Rows stored by partition, which any machine can fetch, or homes by measured speed |

An unprepared night is bound by its store, as expected. Its admission is not: 24 to 37 s go on footers, which could overlap the scan.

## What we tried there, and what failed

- **A night that is submitted as its workers start was planned for the first of them.** It got 80 tasks of the scan on 128 slots, and the scan took 37.6 s against 32.5. A revision for the growth "found no better plan".
  Since `0eb802d8` the cluster's size is taken after the input is pinned. That gave the unprepared run its 1,280 tasks, but the last run was still planned for 24 slots, since its workers joined late. A scan should be cut by its bytes, however few workers there are.
- **Four times the send window (`e3432b28`) gained nothing,** and was taken out. We had blamed the 8 MB in flight for the dedup's 108 MB/s. With 32 MB it was 107 and 110.
- **Storing its rows may cost an unprepared run more than the 5% that is allowed.** That scan took 342 s against 315. But it ran other code on other minutes of a noisy farm, and its admission also took 45 s against 32.
- With G1, the longest pause of a close was 0.86 s, and a worker paused for 5 s in all. One worker was still given up once, in the unprepared run. No finished work was redone.

## The small cluster

Two such workers had 3.75 billion events in 10,800 files, on a MinIO of 16 machines. One worker alone read 553 MB/s with curl. Both together read 521 and 239, and the second machine's host took much of its time.
So an earlier cluster's 180 MB/s a machine was not the links' limit. It fits a store that gives about 23 MB/s a core, as both of these did. The night took 398 s, and the audit found it right.

## What wasted machines

The small cluster cost 20 core-hours, and the large one 302. Four fifths of the store had generated their shares after 11 minutes, but the slowest would have needed about 24, so workers wrote four shares again.
The audit's `expect` failed at first, when one small write timed out beside the upload, and we noticed only at the check. It kept what it had sent. Next time, let it end before the upload begins, and read its exit code.
