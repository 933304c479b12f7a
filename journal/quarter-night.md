# A quarter of the night, on real machines

**Four new workers closed a quarter of the night in 44 to 58 s, and its worst night in 83 s.** With every file prepared, the later code took 36 to 47 s where the earlier took 49 and 63. The full night was not run again.

## The questions

[At full size](where-the-time-goes.md) a close left its cores idle for half of the time. Processes on one machine share their link, their store and their speed, so they cannot answer these:

1. Do [fetching ahead](fetching-ahead.md), [homes by pace](homes-by-pace.md) and [an admission that overlaps the start](head-of-a-night.md) remove those waits, on machines that really differ?
2. What does the worst night cost, when half of the workers and the leader are lost?

Four workers with a quarter of the night give each the same work as at full size, for under a third of the cores.

## The machines and the runs

The night had 7.5 billion events of seed 6113 in 21,602 files. Four workers had 8 cores and `--slots 8 --memory 28g`, and three coordinators 4 cores. The store was MinIO on 32 machines of 2 cores, over plain HTTP.
Each build had its own coordinators and warehouse on those machines, and prepared the night itself, in 266 to 275 s. For each close, new workers and the client started in the same second. What a close had stored was deleted before the next.
The audit found all eleven published runs right. 0.15.0 was not run.

| Seconds from the workers' start, in the order of the runs | Before, `5b431142` | `d2ba4dec` | `160211bd` |
|---|---|---|---|
| 1% of the files late, round 1 (the later build first) | 47.4 | 58.4 | |
| Round 2 | 45.3 | 43.8 | |
| Round 3 | over 56 | 48.5 | |
| No file late, round 1 | 48.6 | | 36.0 |
| Round 2 | 63.3 | | 43.2, with `-XX:G1NewSizePercent=15` |
| Round 3 | not run | | 47.2 |

The run of over 56 s was at 71% when our script stopped its workers. The last build could have no late files, since they were in the store by the time that it prepared.

**The first try at removing the waits gained nothing.** It touched new memory inside the collector's pauses, and three of its four workers lost their trial of vector code. `160211bd` mends both, and was quicker in both pairs.
But the same build varies by 11 to 15 s from minute to minute here, so we cannot say what each change gains. The collector's flag showed no gain, and is not used.

## The table

This is the quickest close, 34.9 s from submission and 36.0 from the workers' start. Columns are as [at full size](where-the-time-goes.md#the-table).

| Phase | From, s | Half, 90% and all machines done | Tasks: median, slowest 1% | Cores: Reckon, other, stolen, idle | MB/s a worker: in, out | Slots | Why the last were last |
|---|---|---|---|---|---|---|---|
| Start and admission | 0 | 3.2 | | 89, 1, 4, 6% | 6, 0 | | The workers start, and touch their heaps |
| Scan and first exchange | 3.4 | 13.4, 13.6, 13.6 | 0.9, 2.6 s | 62, 14, 9, 16% | 349, 59 | 51% wait for stored rows, 38% run | No tail. The last machine did 53 tasks, and the usual one 62. |
| Blocks still under way | 13.6 | 17.0 | | 23, 17, 11, 49% | 332, 333 | 97% free | One machine lost 24% to its host, and moved 230 MB/s |
| Dedup and second exchange | 17.0 | 26.4, 26.9, 26.9 | 0.7, 2.0 s | 53, 9, 6, 32% | 158, 157 | 61% run, 39% are free | More work: 76 tasks against 67 |
| Charges and numbers | 27.6 | 30.6, 30.7, 30.7 | 0.3, 0.6 s | 78, 2, 6, 15% | 20, 22 | 84% run | No tail |
| Lines, to the store | 31.2 | 34.1, 34.4, 34.4 | 0.6, 1.6 s | 53, 4, 11, 32% | 2, 180 | 68% run | A task that began late |
| Commit | 34.4 | 34.9 | | 7, 1, 3, 88% | 0, 24 | | |

**The limit is 23 s by cores, and 17 s by the links, so this run took 1.5 times the limit.** The machines were busy for 67% of the run, which includes touching the heaps. Each received 6.6 GB, and the best rate that we saw was 385 MB/s.
Cores idled for 26% of the time, against 48% at full size. That is another size and another day, so it is no measure of the gain.

## What stands in the way

- **A worker receives about 350 MB/s from the start of the scan until the dedup begins,** first stored rows and then its peers' blocks. That is also the rate of preparing. So those 14 s seem bound by the link, and fetching earlier only moves the blocks behind the scan,
  where they took 3 to 8 s in the last build's runs. Only fewer bytes can shorten that, as [rows stored by partition](rows-by-partition.md) would. We did not measure the link alone.
- **In the dedup, 39% of the slots are still free,** while the link is under half full. [The order of sending](order-of-sending.md) is the likely cause.

## The worst night

This is one run of `d2ba4dec`, with late files. After 20 s a worker was cut off without a word, after 25 s another got its notice, and after 30 s the leader was cut off. New workers came after 80 s, too late to matter.

It was published **83.4 s** after the workers' start, which is 1.7 times that build's median close and 1.9 times its best. Of 972 task seconds, 129 were redone.
The scan ended at 31 s, but the dedup began only at 46, since a small stage waited 15 s for its last tasks across the change of leader. [The order of sending](order-of-sending.md) is the likely cause. The two workers that were left then took 36 s for the rest.

## What it cost

The cluster cost 116 core-hours. About 18 of them went on our own mistake, while the client waited for the workers that our script had stopped. The audit's `expect` took three minutes beside the upload, which took seven.
