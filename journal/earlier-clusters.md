# Releases 0.2.0 and 0.4.0 on real machines

These were the manual's figures until [the full night was run again](full-night.md).

## 0.4.0 against 0.2.0

200 workers, 12 billion events, seed 38275, with the [hardware and commands](#hardware-and-commands) below. Both releases ran on the same machines, store and input, in the order of the
rows, and each row began on new, warmed-up processes. Page caches were dropped before every run, and the audit found every run right.
The same night had served for [trials of settings](night-roofline.md#settings-that-gained-nothing) before.

| Seconds, and in brackets the last stage with the commit | First run | Second | Third | Waits | Bare uploads afterwards |
|---|---|---|---|---|---|
| 0.4.0 at `2419409` | 25.1 (5.7) | 21.9 (4.9) | 20.9 (4.9) | 8 | 6.2 |
| 0.2.0 (`345c739`) | 38.1 (6.3) | 35.0 (7.3) | 33.3 (7.0) | 18 | 5.8 |
| 0.2.0, with one worker not warmed up | 37.5 (6.1) | 32.1 (5.9) | 35.1 (6.8) | 18 | 6.1 |
| 0.4.0, without that worker, whose machine was slow | 23.5 (5.1) | 20.4 (4.6) | 20.9 (5.2) | 8 | 6.1 |
| 0.4.0 on 16 workers with the same share and store, seed 42986 | 14.1 (1.6) | 12.0 (1.3) | 12.8 (1.5) | 10 | |

The bare uploads are two files of 13 MB from each worker, through the gateways in turn.

| Target | Measured, by medians | |
|---|---|---|
| 0.65 of 0.2.0's time | 0.64 in first runs, and 0.61 later | met; but the first two rows alone give 0.66 and 0.63 |
| Half of 0.2.0's time | The same | **missed** |
| A worker idle for a tenth of the time from admission to the first upload of lines | 0.16 to 0.18 | **missed** |
| 1.3 times as long as on 16 workers | 1.7 times | **missed** |
| One round and 8 waits for 500 workers | 1 and 8 in the runs on 200, and in 0.3.0's `explain` for 500 | not run on 500 |

[The journal](night-roofline.md) accounts for the seconds.

### Input on S3

0.96 billion events in the same store, read by 15 workers, since one machine of the 16 was lost. Both runs were audited right.

| | Seconds | GB/s |
|---|---|---|
| Bare ranged reads of 50.8 GB, until the last worker is done | 33.8 | 1.50 |
| The scan, of about 49 GB, in a first and a second run | 40.2, 38.4 | 1.22, 1.28 |
| Those whole runs | 49.8, 46.7 | |

That is 81 and 85% of the bare reads, against a target of 80%. Against the sum of the workers' own rates, 1.64 GB/s, it is 74 and 78%. The store speaks plain HTTP.

**The rest of this page is of 0.2.0.**

## Release 0.2.0

| Target | Measured | |
|---|---|---|
| The full night on 500 one-core workers in 60 s | 34 to 38 s; 56 to 59 s before `60dab0d`, each time with a machine's links broken | met |
| At most 1.5 times as long as on 16 workers | 1.7 to 2.3 times | **missed** |
| 80 s under each fault schedule | 34.5 to 57.5 s, if a copy of every input file can be reached | met |
| 40 s on 1,000 machines | 41.8 s, in one run on newly started processes | **missed** |
| The hard night in 3 times the main job's time | 126.9 s on 500, which is 3.3 to 3.7 times | **missed** |

## Hardware and commands

Virtual machines with AMD EPYC processors, whose speed differs by up to a factor of 2. Traffic goes through tunnels that
use the machines' own cores, so it is slower than on a real network, and speeds vary between runs. Among 500 machines, one or
two often lose their links to some of the others for a minute or more.

A worker has 1 core and 4 GiB, runs with `--slots 1 --memory 3g`, and reads input from its own disk. The store is MinIO with
synced writes.

| Workers | Copies of a file | Three coordinators of | Store |
|---|---|---|---|
| 16 | 3 | 2 cores | 4 machines of 1 core |
| 64 | 2 | 1 core | 4 of 3 cores |
| 132 | 3 | 2 cores | 8 of 4 cores |
| 200 | 3 | 2 cores | 12 of 4 cores |
| 500 and more | 3 | 4 cores | 32 of 4 cores |

The steps are those of [`deploy/night.sh`](../docs/procedures.md#measuring-on-real-machines). Times run from submission to publication.
Page caches were dropped before each first run and most second ones, and scans of this size read past the page cache. A
hypervisor's cache may have remained. Up to 500 machines, workers were given time to [warm up](../docs/procedures.md#installing-nodes) before
their first run. **The [audit](../docs/procedures.md#measuring-on-real-machines) found every run on many machines right, except the hard night, which it did not check.**

## Without injected faults

| Workers | Events | First run | Later runs | Commit |
|---|---|---|---|---|
| 16 | 0.96 billion | 18.7 s | 16.9 s | `609a1e8` |
| 16 | | 21.2 s | 20.1 s | `4adf132` |
| 64 | 3.84 billion | 32.7 s | 27.6 s | `69d87e4` |
| 200 | 12 billion | 32.2 s | 27.4 s | `609a1e8` |
| 500, then 499 | 30 billion | 56.4 s | 56.4, 59.1 s | `4adf132` |
| 497, then 499 | 30 billion | | 38.1, 34.2 s | `4adf132` with `60dab0d` |
| 965, on 1,000 machines | 30 billion | 41.8 s | | `69d87e4` |

In each of the three slow runs a machine had lost some of its links, and held up several stages. `60dab0d` makes such a worker
sit out. The machine of the first run was taken out of service, which left 499. No broken link was seen in the two runs after
the change; the 40.9 s [below](#with-faults-on-499-workers) had one. Six more runs on 200 workers
[compare the exchanges](grid.md#on-real-machines).

The 1,000 machines include coordinators and store. 500 workers held three copies of the input, 439 a fourth copy of 45% of the files, and 26
nothing. Six had two cores. The workers had started less than a minute before the run.

The second run of each size (at 500 the last, at 965 the only one), in seconds:

| Workers | 16 | 64 | 200 | 499 | 965 |
|---|---|---|---|---|---|
| Admission | 0.4 | 3.2 | 0.9 | 1.1 | 1.7 |
| Scan and first exchange | 8.6 | 10.8 | 10.8 | 13.6 | 12.9 |
| Dedup | 2.2 | 3.2 | 4.8 | 6.2 | 9.1 |
| Ranks, charges, invoices, routing of lines | 2.2 | 4.8 | 5.1 | 8.0 | 9.3 |
| Ranking and writing lines | 3.5 | 5.6 | 5.7 | 5.3 | 8.8 |
| **In all** | **16.9** | **27.6** | **27.4** | **34.2** | **41.8** |
| Task seconds | 226 | 1,143 | 3,658 | 11,227 | 17,920 |
| Shuffled, GB | 1.9 | 8.7 | 30.4 | 89.4 | 112.2 |
| Leader's CPU seconds | 2.2 | 12.9 | 9.1 | 26.9 | 23.1 |

At 499 the leader was also answering some twenty clients that polled it. At 16 and 200 a profiler ran on some nodes.

## With faults, on 499 workers

Every run, one after another on the same cluster, at `4adf132` with `60dab0d`. Killed processes were started again after publication.

| Fault | Seconds | Work redone |
|---|---|---|
| Five workers (1%) paused in the dedup, until after publication | 34.8 | 0.7% |
| Five workers killed at 22 s, and their scratch deleted | 35.5 | 0.8% |
| One worker killed at 92% of the first exchange; another had broken links | 40.9 | 0.1% |
| One worker killed as it began to write lines | 39.4 | 0.2% |
| Five machines shared their core with four busy loops | 37.2 | none |
| A one-way cut between two workers, and a worker of the largest customer killed as it began to write | 36.5 | 0.2% |
| The leader killed in the dedup | 40.4 | none |
| The leader killed in the last stage, after the invoices were numbered | 34.5 | 0.9% |
| The leader cut off with 25 workers (5%) at about 24 s, until after publication | 57.5 | 17% |
| Two coordinators killed in the dedup, and down for three minutes | 215.9 | 0.6% |

Most of the 17% was a dedup that ran again for a small edge that had been freed. Such edges are now kept, which in the simulator takes this fault
from 12.0% to 3.6%. It has not been measured again.

In the last row there was no majority: nothing was published, five other submissions ended with that message, and the run ended 20 s after the
coordinators were back.

**The 25 workers were chosen so that every input file kept a copy outside the cut.** With three scattered copies of 15,449 files,
only one such set in six does. Otherwise a run that needs the file fails and names it. Keep copies in different failure zones, or
use shared input.

No machine was destroyed at this size. Power loss, partitions and destroyed machines, the store's among them, were
[tried on 16 workers](scale.md#8-and-16-machines) with release 0.1.0.

## Many processes to a machine

These show that the answer is right. Newly started processes that share one core are slow.

| Worker processes | Machines | Memory each | Events | Seconds | Leader's CPU seconds | Commit |
|---|---|---|---|---|---|---|
| 2,104 | 526 | 800 MB | 30 billion | 182.8 | 78.6 | `69d87e4` |
| 1,200 | 200 | 550 MB | 12 billion | 216.7 | 101.4 | `b15c60f` |

On one machine of 32 cores (Zen 3), 100 workers of 600 MB settled 200 million events in 14.1 s and then 7.4 s, equal to the reference (`8312f94`):

    bin/reckon bench --events 2e8 --workers 100 --slots 1 --worker-memory 600m --runs 2

## Simulated

4,000 workers have not been run. [The journal](large-clusters.md) has simulated nights of 500 to 4,000 workers, and their method.
