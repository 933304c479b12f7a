# Scale: what broke at each size

The target was 30 billion events on 500 one-core workers, and then 1,000 machines. It took two rounds. Their figures are in
[the earlier clusters](earlier-clusters.md); this page has how they came about.

| Workers | Release 0.1.0, first and second run | The second round |
|---|---|---|
| 16 | 32.8, 24.6 s | 18.7, 16.9 s |
| 64 | 50.2, 34.8 s | 32.7, 27.6 s |
| 168 | 62.6, 38.8 s (not audited) | |
| 200 | | 32.2, 27.4 s |
| 318 | 73.6, 50.0 s | |
| 500 | machines not to be had | 56.4 s, and 34.2 s at best |
| 965 | | 41.8 s |

The rounds ran on different machines on one day, and the second had more store cores for each worker from 200 up, so not all of the
gain is the engine's.

# The first round

## One machine, 100 workers of 600 MB

The first try ended with "no majority could be reached". The machine's 32 cores were busy with other work (load 60 to
100) before 103 JVMs started on them. The second try, at a load of 330 to 470, published 200 million events in 65 s,
equal to the reference, and lost its leader at least three times on the way. A coordinator that gets no processor for
250 ms is deposed. The short time-out is what makes a failover cost half a second, so it now
[grows after quick changes of leader](raft-library.md).

## 8 and 16 machines

Nothing in the engine broke on the first contact with separate hosts, TLS and a distributed store. The script did:
it took a follower's "does not lead" for an answer. With the bucket not yet made, the coordinators handed the leadership
round every 15 s, as designed, until it was.

Eight runs under power loss, which drops unsynced writes, partitions and destroyed machines were each published at the first call
(`b912549`). The audit found them right, and each of the 82 series went on without a gap or a repeat.

| Faults during the run | Seconds |
|---|---|
| Power loss on all three coordinators | 39.1 |
| Power loss on all four store machines, for 8 s | 33.6 |
| Power loss on two workers, for 8 s | 24.5 |
| One follower and one worker cut off for 12 s | 25.8 |
| Coordinators and workers split three ways for 10 s, so no majority | 35.5 |
| Power loss on all coordinators and all store machines | 34.4 |
| One worker and one store machine destroyed | 46.1 |
| None, on what was left | 23.8 |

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
other fault schedules at this size. Shards now wait for the store.

## What we concluded, wrongly

A straight line through these sizes gave 64 to 87 s for 500 workers. The simulator gave 8 s for runs of 25 to 39 s, and was
[refitted](simulator.md#making-it-a-forecast). We blamed the growth on messages and on tiny blocks. A replay of
[one worker's tasks](one-core.md) then showed that tiny blocks cost 0.2 s, and at 200 workers a [grid](grid.md#on-real-machines) gained nothing.

# The second round

Before any machine was started: [admission](admission.md) in one round of questions, a [warm-up](start-up.md) of idle workers, reads past the
page cache, [failure detectors](failure-detection.md) that follow the load, and the grid.

## 200 workers: waiting, not working

Nothing broke. In a run of 27 s a worker's process used 12 s of its core, the tunnel about 4 s, and 1.5 s was stolen. It idled for the other 10 s, at the
ends of stages and behind the store. Thieves pulled whole partitions from the slowest machines, which [made those slower](tails.md#the-wrong-guess-what-a-pull-costs).
They now pull from the producers. At 500 the dedup still took 6.2 s for 3.3 s of work a worker, and no real run isolates that change.

Six processes on each of these machines, 1,200 in all, were right at the first try.

## 500 workers: machines that are half there

The first three runs took 56.4, 56.4 and 59.1 s, though most workers were idle for 20 s of each. In every one some machine had lost its links to some
of the others, a different machine each time. Nobody had injected that. Such a worker still sent heartbeats, so it was not lost, and every test of
cuts had been of one pair or of a whole machine.

| What the timeline and the log showed | Why | Now (`60dab0d`) |
|---|---|---|
| One task of 998 waited 13 s for its input, then 5.5 s in a later stage, then 8 s, all on one machine | An attempt that has not started was copied after 5 s plus its bytes at 5 MB/s | Once three quarters of its stage have finished, after 1.7 s plus 1.5 times a usual task |
| The same machine got tasks stage after stage | Losing to a copy had no consequence | It sits out if a copy finishes while it still waits for input |
| A sound worker sat out, on the word of the broken one | A pardon wiped the record | The end that has sat out more often is blamed |
| In the simulator, all readers below a deaf relay waited 7 s for a broadcast | Their patience was its bytes at 3 MB/s, up to 10 s | At most 2 s after the last block, unless workers are crowded |

The first attempt, a quicker copy alone, failed a test: it hid a lasting cut from the detector of cuts, so every stage paid for it. With a sit-out after
two lost races, a simulated chain of six broadcasts with one deaf worker took 19.8 s, against 51.2 s before and 6.2 s calm. That showed the fourth row. With it, and a
sit-out after one race, it takes 9.0 s.

On the machines, runs then took 34 to 41 s. The broken links came and went, so that is no controlled comparison. One of those runs is known to have had one: the worker
sat out at 15 s, and the run took 40.9 s with another worker killed.

A review found that this [sat out sound workers too](failure-detection.md#who-sits-out-after-a-lost-race).

Our own script for killing the leader also killed its successor. The run stood still for three minutes without a majority, and then ended with the work that it had.

Still open at this size:

- **The target of 1.5 times.** From 16 to 499 workers the scan grew by 5 s, the dedup by 4 s and the middle by 6 s. Task time a worker grew from 14 to 22 s. Two
  broadcasts of 6 million rows reach every worker, partial aggregates reduce less, and each stage waits for the slowest of 499.
- **The hard night** shuffled 551 GB against the main job's 89. The planner chose a sieve of the contested keys, at an estimated 30 s against 111 s for sending
  every row, which was not run. Its three scans took 104 s. It was not profiled.

### The cut of 5% that redid 17%

949 of the 998 dedup tasks ran again. We took it that lost partitions of a later stage needed their blocks, and could not see why those were gone. The outline of the
job in the simulator's tests did not show it. The real plan for 499 workers, cut while it routed lines, did: 947 of 1,000.

The dedup also feeds the small stage that writes `suspense`. That ends early, and its input was freed. A new leader learns of finished tasks only from the workers that
it reaches, so it ran the few writers behind the cut again, and each needed a block from every dedup task. The edge was 0.3 MB a worker, just above the 256 kB
below which edges were kept. It takes both faults: the old leader would have known the writers' results.

| Simulated, one night each | Seconds | Redone |
|---|---|---|
| No fault | 43.3 | 0.04% |
| The cut | 65.5 | 12.0% |
| The cut, with edges kept that are under a twentieth of what is still needed (`fd21ec3`) | 56.1 | 3.6% |

Two other ways were not built. A higher fixed threshold suits one size of job. Copying every result to a second worker would also cover large branches, but is a new
protocol, and a message for each task.

## 1,000 machines and 2,104 processes

Nothing broke. 2,000 workers that shared JVMs on one machine had run out of file descriptors ([grid](grid.md#what-failed)), but as processes, with 20,000 each, they were right. Their first
submission was refused, and rightly: sixteen machines still held files of a smaller night under the same names.

965 workers were slower than 499. There was time for one run, on processes that had not warmed up, with the same store, and with about half of the machines holding little of the
input. The simulator had said 42.1 s for 500 and 32.2 s for 1,000, before the runs, so it was 4 to 8 s too high and then 10 s too low.

## Is a grid needed, or groups under the leader?

**A grid is needed for many processes, not for speed.** It has 183 connections a worker at 2,000, where a flat exchange has 4,000.

**No groups up to 1,000 machines.** The limit is one core. The leader used 0.13 of one at 16 workers, 0.33 at 200, 0.4 to 0.8 at 499 (the most with polling
clients), 0.55 at 965 and 0.43 at 2,104 slow processes. A newly started leader with those clients reached 1.3 at 499, on four cores. With stand-ins for 4,000 workers it used 1.17, so groups are due there. They have not been built.

## Simulated nights of release 0.2.0

4,000 workers have not been run. These are [simulated](../docs/commands.md#plans) nights of 30 billion events, one each, at `f9215a8`:

    bin/reckon simulate examples/settlement/settlement.sql --input night --set day=2027-01-04 \
        --workers 4000 --workers-per-machine 4 --slots 1 --worker-memory 3g --nights 1

The input was the night's customers and rates, and eight of its event files, each linked under 1,875 consecutive names.

| Workers | Machines | Simulated | Measured | Simulating took | With a heap of |
|---|---|---|---|---|---|
| 500 | 500 | 38.9 s | 34 to 38 s | 1.5 minutes | 20 GB |
| 1,000 | 1,000 | 37.0 s | 41.8 s, on 965 | 4.5 minutes | 20 GB |
| 4,000 | 1,000 of 4 cores | 55.0 s | | 7.5 minutes | 30 GB, of which 19 were used |

At 4,000 the plan has 148,000 tasks, most of them shorter than 0.2 s, and the simulated leader, of two cores, falls behind with their messages. Nine
exchanges were only outlined there, which makes steals too cheap.
