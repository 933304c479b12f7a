# Four workers on one core, and the network's thread

## The problem

On [461 real one-core machines](full-night.md), four workers of 800 MB each took 135 s for a first run and 93 s for a second under faults. One worker a machine took 30 to 45 s, and then 24. The target is twice the time.
No worker was profiled. **Nothing on this page has run on real machines, and the target is probably still missed.**

## What the timelines show

| Seconds | One worker, second run | Four, second run, with faults | Four, first run |
|---|---|---|---|
| Until the dedup's first task starts | 10.3 | 34.4, but the median worker had scanned by 22.9 | 52.8 |
| The dedup | 5.1 | 33.6 | 53.7 |
| Of that, in a mean worker's tasks | 3.0 | 9.4 | 7.3 |
| From there to the lines | 3.7 | 17.7 | 19.1 |
| Lines and the commit | 5.1 | 7.2 | 9.7 |

**The largest part was waiting.** In the first run 1,129 attempts of the dedup never started. They waited for half a minute or more, until copies on the same few hundred workers overtook them.
In the second, hundreds waited about 16 s. Those that waited were whole machines and whole rows of the grid, which points to a broadcast.

The first run had no planned faults, but one machine was lost and a few slow ones kept falling silent. A relay that leaves takes its part of a broadcast's tree along. Everybody below it waits out its patience,
which is 10 s among crowded workers, and then pulls from the producer: a thousand handshakes and copies for a worker with a quarter of a core. A block that is made again went down no tree at all, and four of the customers' were, in each run.
That is inferred from the timelines and the code, since no worker's log of those runs was kept.

## What four processes cost

Real workers on three pinned cores of a loaded machine, 200 million events, a flat exchange. CPU seconds for each core, once each. The clusters of one worker were profiled.

| | Start | First run | Second | Third | Of the first: compilers | Of the third: tasks and folds, compilers, network, collector |
|---|---|---|---|---|---|---|
| One of 3 GiB | 9.8 | 11.1 | 8.0 | 7.9 | 3.4 | 6.8, 0.5, 0.4, 0.2 |
| One of 800 MiB | 5.0 | 16.3 | 10.6 | 9.9 | 5.6 | 8.2, 0.5, 0.4, 0.7 |
| Four of 800 MiB | 17.0 | 33.4 | 16.8 | 14.3 | 16.7 | 10.2, 2.2, 1.2, 0.4 |
| The same, sized by cores | 17.0 | 31.6 | 15.4 | 13.5 | 15.7 | 9.6, 2.2, 1.0, 0.4 |

So **a first run costs three times as much, and a second twice, before any grid.** Each process compiles the same code. A small one also never tries the vector form of Snappy, which is 1.6 of its 1.7 further seconds in tasks.
The last two rows took about the same time by the clock: 34.9, 18.0 and 15.5 s, against 34.4, 17.5 and 16.5.

## What the grid and the plan cost

The real plan in the simulator, for 128 one-core machines with 65 million events each. It charges 10 ns a byte, 10 µs a block and 100 µs a message at each end, and nothing for compilers, handshakes or the store. Four nights each:

| | Seconds | A machine's messages | Blocks sent | MB sent | The plan for 461 machines: tasks | Blocks, millions |
|---|---|---|---|---|---|---|
| One of 3 GiB | 18.5 (17.4 to 19.5) | 3,300 | 13,400 | 118 | 21,113 | 16 |
| One of 800 MiB | 17.8 (17.0 to 19.1) | 3,700 | 30,900 | 121 | | |
| Four of 800 MiB | 26.8 (25.4 to 28.4) | 6,900 | 103,800 | 236 | 35,378 | 73 |
| The same, sized by cores | 24.7 (24.2 to 25.4) | 6,500 | 63,500 | 243 | 30,265 | 44 |

**The wrong guess** was that the sizing was the cause. It gains 8% here, and nothing on 64 machines. Small workers' memory still calls for 2,305 partitions, where there were 3,688. The grid's second hop costs more.

## Each change

- **Plans count the slots that have a core** (`d5a370b0`). A worker reports which processors it may use, since their count does not tell four workers on one core from four on one each. A quota that several workers share is not seen.
- **A broadcast goes on past a relay that has left** (`70dba38d`). Each sender remembers whom it has served, and serves those who now stand in.
- **Readers of a missed broadcast pull from each other** (`e1e6f929`). The first eight get the producers, and each later one an earlier one. Whoever asks twice gets the producer, so a stuck reader costs those below it one more patience.

A simulated broadcast of 12 MB from 95 tasks, and its readers. Seconds as means of three nights, and in brackets the most workers that pulled from one:

| | Before | Past the relay | And from each other |
|---|---|---|---|
| 468 machines of one worker, calm | 2.3 | 2.3 | 2.3 |
| Six of them destroyed just before | 5.2 (335) | 2.3 (0) | 2.3 (0) |
| A producer destroyed with its block | 5.8 (466) | 5.8 (466) | 5.2 (15) |
| 200 machines of four workers, six destroyed | 8.6 (299) | 5.7 (0) | 5.7 (0) |
| A producer destroyed with its block | 10.2 (795) | 10.3 (795) | 9.8 (15) |

Handshakes are free there, so the last column should gain more on real machines. The patience remains when a producer is lost.

**Leaving three of four workers idle was not built.** By the rows for one small worker it would meet the target. But many workers on a core are there to try a large cluster, and this would only make it a small one.

## Memory

Workers of 800 MiB peaked at 660 MiB each, and four held 2.0 GiB together, since they share the start-up cache. Their heaps and DuckDB's limits come to 2.2 GiB, and the exchange's windows bound the network's buffers at some tens of MB each.
So we found no way for them to fill 4 GiB, though a worker with a thousand askers was not measured. The coordinator that was lost was a follower, with a heap of at most 4 GiB on a machine of 16, and had logged nothing for ten minutes.
Memory is an unlikely cause of either loss.

## One worker a machine: the network's thread

It took 18% of a real worker's processor time, and its profile is flat. Here four workers with different code, each on its own core and with tasks that empty its caches, ran in one cluster with 20 or 44 others.
One load had 14,000 or 28,000 blocks of 3.5 kB a worker, and the other 1,100 messages of 50 kB. The thread's CPU time against the unchanged worker's, over one to five runs:

| | Small blocks | Messages | |
|---|---|---|---|
| No hashing, interning or streams for each block (`b8565926`) | 3 to 4% less | 2 to 6% less | Kept |
| A nap of 4 ms before each wait, so that messages come in groups | No less | 3% less | |
| A nap of 16 ms | 7 to 10% less | 19% less | About 1% of a run, and every hop would be slower |
| 256 kB for each call of TLS | 2 to 8% less | The same | Such buffers are not pooled in a small heap |
| `CompileThresholdScaling` of 0.2 for Netty, sockets and packing, after the whole warm-up | The same | 11 to 17% less | |
| The same without a warm-up | | 1 to 18% less | The compiler took more than that saved, in each of five runs |

A stage's folds are now found once (`6cba807c`), which was 0.4% of the real profile. **What is kept comes to about 1% of a worker's processor time.**

`bffd703b` has the nap and the larger calls. It also has Snappy's trial in workers of 800 MiB, which cost four of them 1.5 CPU s in the first run, and saved 0.3 and 0.8 in the next two.
Thresholds ten times as high for those workers saved 2.4 s in the first run and cost 0.9 in the second. Each was measured once, and neither is kept.

## Two that cost less than we thought

- **The last stage** took 6.0, 5.1 and 4.7 s in our three second runs, and 4.2, 5.1 and 4.1 in 0.8.0's. Nine tasks in ten had computed after a second or so in both, and the rest is the store's.
  With two waves, once, it took 4.2 s, and the first tenth of the uploads began 0.16 s sooner.
- **The searches for a better plan,** after "47 rows, not 1", take 0.1 to 1.2 s on a thread of their own while the run goes on. Over 23 of them, longer ones did not hold up the next stage: beside the longest, its median task ended after 76 ms. No rule was added.

## Left

| | |
|---|---|
| In the charges' stage, the last task was on a machine known to be over twice as slow in six of eight runs on 468 workers | Giving such machines no partitions would gain at most 0.4 s on average. One wave leaves slots free for them. |
| A scan task has one file where three copies lie at random, so 15,400 tasks make pages of 100 rows | With equal sets of holders the plan has 4,600 tasks, and 7 million blocks for 16. |
| A broadcast's lost producer is noticed only after the readers' patience | The leader knows of the loss, and could shorten it. |
| A broadcast choice is still pulled from its holder by all | |
| Four processes compile everything four times | Only compiled code in the start-up cache would end that. |
