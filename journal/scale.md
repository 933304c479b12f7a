# Scale: what broke at each size

The target was 30 billion events on 500 one-core workers, and then 1,000 machines. Those could not be had: two of
five requests to grow the cluster were refused, and the others came up a seventh to a quarter short.
The sizes measured are 16, 64, 168 and 318 workers, each with 60 million events. The current figures are in
[the manual](../docs/benchmarks-at-scale.md); this page has how they came about.

## One machine, 100 workers of 600 MB

The first try ended with "no majority could be reached". The machine's 32 cores were busy with other work (load 60 to
100) before 103 JVMs started on them. The second try, at a load of 330 to 470, published 200 million events in 65 s,
equal to the reference, and lost its leader at least three times on the way. A coordinator that gets no processor for
250 ms is deposed. That was not changed, since the short time-out is what makes a failover cost half a second, and the
manual says to give coordinators their own cores or a longer time-out. A time-out that grows after each quick change of
leader would serve both cases, and has not been built.

## 8 and 16 machines

Nothing in the engine broke on the first contact with separate hosts, TLS and a distributed store. The script did:
it took a follower's "does not lead" for an answer. With the bucket not yet made, the coordinators handed the leadership
round every 15 s, as designed, until it was.

Eight runs under power loss, partitions and destroyed machines were each published at the first call, and were right.

## 64 workers: messages

Runs took 50.2, 34.8 and 31.6 s against 32.8, 24.6 and 22.3 s on 16, with the same events for each worker. One worker's
core during the scan, from `/proc`, in seconds of every 5:

| Tasks | Of which in the kernel | Compiler | Network and exchange threads | Outside the process, mostly the tunnel | Stolen |
|---|---|---|---|---|---|
| 2.2 to 2.4 | 0.9 to 1.8 (whole process) | 0.3 to 0.4 | 0.4 to 0.5 | 0.8 to 1.2 | 0.6 to 0.9 |

So messaging took over a quarter. With three scattered copies hardly two files have the same holders, so a scan task
is one file, and each sends one message to every worker and gets one acknowledgement back: 37 tasks times 63 peers at 64
workers, and 30 times 499 at 500, of about 8 kB each.

| Option | Verdict |
|---|---|
| Larger scan tasks | They would lose either the copies or the stealing, which evens out processors that differ twofold |
| A two-hop grid | Fewer messages, but every byte crosses the tunnel twice, and a lost relay hits others' blocks. Not built |
| Hold a finished task's blocks while its stage has another task on the worker | Built: `HeldPushes`. Up to 3 s or 128 kB a peer. Nobody waits for them, since the stage is not complete |

At 168 workers with held pushes, the network and exchange threads took 0.4 to 0.6 s of every 8, less than at 64 without
them, and the second run's scan took 14.9 s against 19.6 s at 64. That is not a clean comparison: other changes to the scan
landed between the two builds, the caches were dropped only before the first of the two runs, and the run without the
change at 168 was lost to a mistake in the set-up.

## 168 workers: the compiler and the store

The first run took 62.6 s and the second 38.8 s. The first had no start-up cache, and the JIT compiler took 10.7 s of
one worker's single core. It also pays for a TLS handshake with every peer, and 1.5 to 3 s for a worker's first upload
(on 16 workers 0.9 s, against 0.1 s later), which lies on the critical path twice.

The last stage took 10 s in the second run against 3.5 s on 16 workers, while workers idled for over half of it. Six
store machines of four cores were taking the output in three data and three parity shards. The script now asks for two
parity shards whatever the size.

## 318 workers

Nothing failed in the engine: 73.6 s for the first run and 50.0 s for the second, twice the time on 16 workers where the
target allows 1.5 times. Where the second run's extra 25 s went:

| Part | 16 workers | 318 | What is known |
|---|---|---|---|
| Admission | 1.1 s | 4.8 s | 1.2 s at 168, so it grows faster than the files. Not profiled. Above 256 machines this network delays the first packet to a peer |
| Scan | 13.4 | 19.7 | Task time a worker rose from 12.6 to 17.0 s. Blocks are 636 a task, of about 150 rows |
| Dedup | 3.8 | 8.1 | Task time a worker is 3.2 s; the rest is waiting for the slowest, 6.5 s against a median of 1.4 |
| Charges and routing | 2.8 | 8.2 | Many short stages, each waiting for its slowest task |
| Ranking and writing lines | 3.5 | 9.0 | Nine store machines for 318 workers |

Three runs under faults took 47.9 to 54.0 s, and the audit found all five runs right (828,507,182 invoice lines each).

The audit's first attempt hung: about twenty shards had asked for the bucket a moment before it was made and had ended, and
the others waited for them. It was stopped and repeated after the runs. That cost the time meant for the hard night and the
other fault schedules at this size. The script's steps now say that `ready` comes first, but shards still cannot tell
a peer that failed before its first message from a slow one.

## Is a grid needed, or groups under the leader?

**No grid up to 500 workers.** The scan, which carries the large exchange, grew by 6 s over a twentyfold cluster, and
that includes more stolen time and smaller blocks. A grid would send all 52 GB twice through a network that costs a
core. Nothing was measured with several workers to a machine, where blocks are still merged by worker and not by machine;
at 4,000 workers that comes first, and the grid must then be tried.

**No groups up to 500 workers, probably at 1,000.** The leader used 0.18 of a core at 16 workers, 0.28 at 168 and 0.49 at
318 (second runs; 0.45 at 64, on a larger machine). The limit is one core, which a straight line reaches at about 700.
Admission is already a tenth of the run, though, and groups would not shorten it by merging reports: profile it first.

In order of expected gain: admission; two tasks a worker in the middle stages, which leaves nothing to steal from a slow
machine; the first run's compilation, handshakes and first upload, which a waiting worker could do beforehand.

## The simulator is not a forecast

It gave 7.7, 8.0 and 8.1 s for 16, 64 and 168 workers, where second runs took 24.6, 34.8 and 38.8 s. `--task-factor` was
added for that. A factor of 3 makes up for the gap at 16 workers, but gives 23.8 s at 168: what grows with the
cluster is mostly not in the model. On the 30-billion night it jumps to 33.5 s at factor 1, for a reason that was not found.
Its inputs were a few real files, linked many times. The straight line through the measured sizes deserves more trust.
