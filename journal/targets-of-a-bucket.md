# Large workers, rooflines and many files on a quiet machine

## The problem

Several targets for [buckets](reading-a-bucket.md) and [large workers](large-workers.md) had been measured only on a crowded machine, or never. And a heap above 32 GB had no start-up cache.

## How it was measured

A virtual AMD EPYC of 32 cores ran nothing else, with all folders in memory. Unless said otherwise, the code is `a1774ce6` with the switches of `edf1ece9`, and stored work was deleted before each run. The tables of each night were equal in all its runs.
From "Rooflines" on, parts ran side by side on their own cores, the host took up to 7% of the machine's time, and there were only one or two rounds.

## A start-up cache for large heaps

The cache holds only for the pointers' width with which it was recorded. A cap on the heap would leave most of a large machine's memory unused, so the launcher records a second cache beside the first (`a82e7e5c`).
It does so only with eight cores and the memory for such a worker. A worker never records it alone, since that would cost a new machine more than it saves.

The first try failed: with wide pointers, the table of method types is over the 256 KiB that a cached object may have. So this cache has no linked lambdas. The usual cache would meet that limit with twice as many types.

| 200 million cached events, one worker of 32 slots and 64 GB | First runs | The worker's processor time | Second runs |
|---|---|---|---|
| `a1dc032c` | 5.94, 6.57, 6.48 | 153, 142, 133 | 2.16, 2.34, 2.32 |
| With the cache | **3.50, 3.30, 3.49** | 51, 48, 51 | 2.16, 2.22, 2.26 |

We had expected a quicker start, which did not change. The gain is in the run, probably since the cache's profiles spare 32 threads the code that counts its own branches.

## 600 million cached events on 32 cores

The night has seed 88411, and a worker has 2 GB a slot. These are the clusters and the peer of `targets.py cores`, in turn, but without its runs from the workers' launch.

| Seconds, three rounds | `cluster start` | First run | Second |
|---|---|---|---|
| One worker, 0.15.0 | 53.9, 15.0, 8.8 | 8.64, 9.27, 8.83 | 4.31, 4.03, 3.99 |
| One worker, 0.18.0 | 7.9, 7.1, 7.1 | 5.67, 5.22, 5.53 | 4.48, 4.18, 4.07 |
| Four workers, 0.15.0 | 7.2, 7.4, 6.7 | 5.77, 5.90, 5.35 | 4.41, 4.58, 4.25 |
| Four workers, 0.18.0 | 8.0, 7.8, 7.7 | 6.26, 6.19, 6.03 | 4.68, 4.57, 4.49 |
| Tuned DuckDB | | 14.35, 9.79, 9.78 | |

That is 1.8 and 1.6 times DuckDB's speed, so **the target of 2.5 is missed,** and four workers are 7% slower than in 0.15.0. The target means 3.9 s, which not even a second run reaches.
One worker's first run has 1.0 s of admission, 2.2 of the scan and 2.3 of later stages, the commit and the client. A second has 0.6, 2.0 and 1.6. The first run's 118 processor seconds alone are 3.7 s of all cores.

## Rooflines

`targets.py forms` has 20 million events (seed 40427) at 200 MB/s, with eight cores for the cluster and two for the store. These are later runs of two clusters, in seconds.

| | Needed, MB | The link | curl | Scan | Over the link | Admission | The rest | Whole run |
|---|---|---|---|---|---|---|---|---|
| Narrow Parquet | 891 | 4.46 | 4.94, 4.64 | 4.88, 4.77 | 8% | 1.20, 1.27 | 0.5 | 6.57, 6.61 |
| Wide Parquet | 891 | 4.46 | 4.73, 4.67 | 4.94, 4.96 | 11% | 1.13, 1.15 | 0.5 | 6.54, 6.59 |
| gzip CSV | 1,160 | 5.80 | 6.05, 6.05 | 6.34, 6.34 | 9% | 2.10, 2.16 | 0.5 | 8.91, 8.95 |

The scans take 1.01, 1.05 and 1.05 times as long as curl, and fetch at most 1.3% more than is needed. Of Parquet's admission, 0.56 s is the link's time for 112 MB of samples and footers.
That of CSV fetches only 24 MB, and we did not divide it further.

With 5% of requests throttled and 1% a second late, 40 million events took 8.58 s in a first run and 7.96 in a second, against 9.01 and 7.46 calm. With [the earlier round](checks-of-0.17.0.md#later-figures), that is 0.95 to 1.07 times. The target is 1.3.

## Surveying while listing

The trial in `edf1ece9` deals out every 4,096 files as they are listed, three such batches at a time. It is not fit to ship, since it opens files before the listing has been checked.

| Admitting 200,000 files, seconds | Unprepared | Prepared |
|---|---|---|
| After the listing (kept) | 27.6, 30.3 | 12.0, 8.1 |
| While listing | 34.7, 36.2 | 10.6, 9.3, and 260 to 340 MB more |

**It lost 6 to 7 s.** Its batches leave the worker idle between them, which a better version could mend. But that could save at most the listing's 3 to 4 s, and **the target of 20 s would still be missed.**
The footers take 21 to 23 s, and the leader's later steps about 3. The store needed 74 to 78 processor seconds for a run's 400,000 requests, so its two cores allow no survey under about 19 s (arithmetic).
[An earlier run](checks-of-0.17.0.md#later-figures) took 23.7 s. In the run that was admitted in 12.0 s, the coordinators used 85 processor seconds where the others used about 30. We do not know why.

## Folding and played warm-ups

One worker of eight slots and 16 GB settled 200 million cached events. Each line has two clusters, beside those of the other line.

| Seconds | First run | Second | Third |
|---|---|---|---|
| With folding | 6.70, 6.88 | 4.99, 5.29 | 5.04, 5.23 |
| Without | 6.57, 6.95 | 5.21, 5.20 | 5.09, 5.10 |
| After 45 idle seconds, with played runs | 5.34, 5.35 | 4.69, 4.71 | |
| Without them and the rehearsed traffic | 5.87, 5.80 | 4.79, 4.81 | |

**The played runs pay** half a second of a first run, on a worker that has had time for them. **Folding gains nothing here,** as [on one core](fold-on-arrival.md), and costs about 2% of the worker's processor time.
It is still in the code. It was not timed on a scan that waits for a bucket, which is its last chance, and should go if it gains nothing there.

## Growing from 2 to 12 workers

[The earlier trial](homes-by-pace.md#tasks) showed no gain, since it compared two builds that both revised the plan, with twelve workers on eight crowded cores. Here each worker had a core, and all had joined after 9 s.
The plan was revised at twelve slots, after two searches at six and ten had found nothing better. Then 10.9 workers were usefully busy, against 11.2 in a night that began on twelve.
It took 38 s against 25, once, and two workers would need about 140 (arithmetic). The revision drops the first 9 s of work, and the new workers were cold.

## Four workers on a small machine

Four cores stood for four machines, and the coordinators shared a fifth. The night has 200 million cached events, and ran once in each shape.

| | First run | Second | Third | Workers' processor seconds | Of those, compilers |
|---|---|---|---|---|---|
| One worker of 3 GB a core | 44.0 | 11.6 | 8.9 | 52, 27, 25 | 16, 2.5, 1.9 |
| Four of 800 MB | 51.2 | 14.3 | 12.3 | 130, 44, 39 | 58, 10, 6.4 |

Later runs take 1.2 and 1.4 times as long, within the target of 1.5, though with 1.6 times the processor time. The 44 s are far more than that run's work explains, so we do not count the first runs' ratio.
By processor time **a first run costs 2.5 times as much, which misses the target,** and over half of the excess is compiling. Sixteen workers have no grid, so this says nothing of [hundreds of machines](four-workers-a-core.md).
