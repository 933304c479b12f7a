# The full night on real machines

## The questions

One machine of 32 cores cannot show what a core that also carries its own traffic does, what a store on other machines takes, or what 30 billion events need.

**On 132 workers,** the smallest cluster that runs the code of a large one:

1. How does a calm night compare with 0.8.0's on the same machines, in turn? So far their figures come from different clusters.
2. Does the hard night's new plan take the 1.2 times that the simulator says, and is its output right?
3. Have spare copies ended the cost of frequent kills, and does a drain now redo nothing?
4. Is the pause after a store machine is destroyed the store's own? Bare uploads must run beside it.

**On 100 workers:** does the full night, with one copy, cost more core-seconds an event than 60 million a worker do? One machine has not the disk for it.
The same machines can say whether the changes since the larger runs have made us faster than 0.8.0, and how the last stage compares with bare uploads. If the budget lasts, they audit the hard night at full size.

**On 500 workers:** the same comparison and the hard night at full size, and then destroyed machines, a killed leader, a lost zone and a loss of power. Plans for this
size differ from those for 132, and have only been simulated.

## 132 workers

`842dee14` and 0.8.0 (`9f94e8c0`) took turns on 132 one-core workers in three zones, with three coordinators of two cores and a MinIO of eight machines of four. The night had 7.9 billion events, seed 65068.
**These processors were AMD EPYC without AVX-512,** unlike those on which [0.9.0 took 14.6 s](worst-night-on-132.md), and their host took a tenth of their time. Traffic went through tunnels on the workers' own cores.
Each turn began with new processes and empty page caches. Two machines were lost on the way, taken back or out of memory. The audit found all 27 runs right. The cluster cost 137 core-hours.

| In this order | Workers | Idle before | First run, s | Second | Third |
|---|---|---|---|---|---|
| 0.8.0 | 131 | 3 min | 22.3 | 19.1 | 18.0 |
| `842dee14` | 132 | none | 24.5 | 22.0 | 20.9 |
| 0.8.0 | 132 | none | 23.0 | 19.3 | 18.7 |
| `842dee14` | 131 | 4 min | 21.5, profiled | 19.5 | 20.3, then 19.0 |
| 0.8.0 | 131 or 130 | about 1 min | 25.7 | 20.6 | 19.7 |
| `842dee14` | 130 | 1 min | 20.9 | 20.3 | 19.6 |

**We were no faster than 0.8.0:** 20.3 s against 19.2 in later runs, and 21.5 against 23.0 in first ones, whose warm-ups differed. We had expected about 0.75, from one machine and from two different clusters.
That comparison across clusters was worthless: 0.9.0's scan took 720 task seconds there, and both releases' took 1,050 to 1,080 here.

| Third runs | 0.8.0, second turn | `842dee14`, first turn | Cause |
|---|---|---|---|
| Admission | 1.3 s | 2.2 s | The workers began to check the last run's bytes 2 s after its publication, and the next admission's listings waited for the busy store. After a pause it took 0.7 to 1.0 s. |
| Scan | 9.0 s | 9.0 s | Snappy is a quarter of a worker's profile, and our gains on it needed AVX-512. The disk is not the limit: one worker read 2.6 GB in 1.5 s while 100 did so. |
| Dedup | 2.9 s | 3.2 s | It packed rows as planes, which made 15% more bytes. |
| Lines | 3.0 s | 3.3 s | Probably a newer choice of gateways. |

[What was changed for each](before-the-full-night.md) went into the run on 500 workers.

| Other runs of `842dee14` | Seconds | |
|---|---|---|
| The hard night | 29.2, 27.5 | 1.4 times the main job, where 0.9.0 took 3.4 times. |
| The leader killed when 60% of the files of lines were stored, before the commit | 23.2 | Nothing was redone. |
| SIGTERM to a zone, after about 11 and 14 s | 21.5, 27.0 | Nothing was redone. The second began with a third of its workers cold. |
| A worker killed and replaced every 2 s | 37.1, 49.8 | Under 1% was redone. The second **misses** twice the calm time. |
| A store machine destroyed in the scan | 41.8 | Calm + the store's outage of 24 s would be 44. |

The second run under kills was admitted while six workers were down and two lost, so some files had one known copy. It waited about 15 s for the slowest machine to come back with one.
[Copies that missed the survey](late-copies.md) were not yet used. Cold processes account for the rest: both runs took 1.4 times the task seconds.

A client made one bare upload of 13 MB a second, through four sound gateways, as the store machine was destroyed. The nine that began in the next nine seconds had no answer after 100 s. Later ones took 10 to 15 s, until 24 s after the loss.
So the 18 s in which the earlier cluster stored nothing were the store's own too.

**What wasted machines.** The cluster cost twice our estimate. We twice waited three minutes for a worker that would never come, the audit's shards waited for a lost machine, and
the slowest machine worked out the expected result while it also generated copies and recorded start-up caches, with everybody waiting for it.

## 468 workers

No cluster of more than 500 machines was to be had. We learnt that only when we had started 500 workers and asked for their store, which cost 59 core-hours. The second cluster had 500 machines in all:
468 workers in three zones, three coordinators of four cores, a MinIO of 28 machines of four, and a client. Its processors had AVX-512. The night had 30 billion events, seed 80119, and the code was `60d2941b`.
The audit found all 21 runs of the main job right. The cluster cost 539 core-hours, and its first run came after about 225 of them.

| In this order | Workers | Idle before, about | First run, s | Second | Its task seconds |
|---|---|---|---|---|---|
| `60d2941b` | 468 | none | 45.5 | 29.1 | 5,878 |
| 0.8.0 | 468 | up to 50 s | 42.4 | 24.3 | 5,919 |
| `60d2941b` | 468 | none | 40.4 | 24.7 | 5,701 |
| 0.8.0 | 468 | up to 45 s | 40.2 | 24.7 | 6,202 |
| `60d2941b` | 468 | not recorded | 30.1 | 24.2 | 5,586 |
| 0.8.0, after the faults | 462 | up to 55 s | 35.5 | 25.3 | 6,128 |

**The medians are equal, at 24.7 s. The target was 0.65.** Task seconds fell by 7%.

| Second runs | 0.8.0, first turn: seconds (task seconds) | `60d2941b`, second turn |
|---|---|---|
| Admission | 1.5 | 1.4 |
| Scan and first exchange | 10.0 (4,077) | 9.5 (3,778) |
| Dedup | 4.3 (1,014) | 5.4 (1,430) |
| Up to the lines | 3.6 | 2.6 |
| Lines and the commit | 4.9 | 5.8 |

- **The dedup has become slower,** which takes back what the scan and the middle stages gained. In the profiles of seven workers, reading chosen rows from [planes](planes.md) is 7% of the whole process. Their gain had been measured at the writer.
- Tasks are only 59% of a worker's processor time. The network's thread takes 18%, folding pages 7%, and the compilers still 10% in a third run.
- A third run with `--without use-one-wave` took 23.2 s. Its last stage was 0.8 s shorter and its middle 0.5 s longer, so one run does not decide that rule.
- **0.8.0 could hardly be started.** All of its workers write one object to try the warehouse, and after three minutes 99 had joined. A second try on that warehouse admitted 2. It needed a new warehouse for each turn, and its workers started over 40 s.
  `60d2941b` had all 468 in 21 to 24 s.
- `output` took 1.4 s on the one-core client, against a target of 1 s. 0.8.0 took 29 s for a quarter of this night.

| Other runs of `60d2941b`, once each | Seconds | Redone, task s | Target | |
|---|---|---|---|---|
| The hard night | 41.3 | 0 | 49.4 | met, but **not audited** |
| A zone and a coordinator cut off for 40 s, from the end of the scan | 41.3 | 3,595 | 49.4 | met |
| Five machines destroyed in the scan, in the run after the loss of power | 33.3 | 25 | 29.7 | **missed** |
| Two coordinators killed in the dedup, and started 10 s later | 40.3 | 9 | | |
| Every machine lost power after 15 to 20 s | 72 to 76 after the restart | all | 60 | **missed** |
| A further first run, on 461 workers | 29.4 | 0 | | |
| Then the leader killed in the dedup | 27.7 | 0 | 29.7 | met |
| Four new workers of 800 MB on each machine, 1,844 in all | 135.3 | 66 | about 81, twice a first run | **missed** |
| Then ten of them killed, a machine paused and four cut off for 30 s | 92.9 | 298 | | |

[Both misses are accounted for](two-misses-on-468.md). The machines went one by one, and only three within the run, so the scan's last repeat ended at 18.9 s in place of 11. After the loss of power, about 20 s passed before the first task, and cold processes took 10,782 task seconds. A machine was lost during that run.
The two coordinators were meant to be one: our script asked each whether it led, and two said so within 0.6 s.

With four workers a machine, the second run's scan took 33 s against 9.5, with as many tasks but four times the partitions. We did not profile it. One worker's machine and one coordinator's were lost during those two runs, so the first was not
wholly calm. We do not know whether they were taken back or ran out of memory.

**The hard night's expected result was never finished.** Its shards send 300 MB each through the store, and 159 of those uploads failed when MinIO's machines, under that load, lost sight of each other. A second try reached the reducers before our
limit of time. Next time, work it out alone and with fewer uploads at once.

## 100 workers, with five times the share

`a9ac5500` and 0.8.0 took turns on 100 one-core workers with AVX-512, three coordinators of two cores and a MinIO of 14 machines of two. Each worker held **the only copy** of its share of two nights, both of seed 91733:
60 million events of a night of 6 billion, and 300 million of the full one. A turn began with new processes and empty page caches, and ran the small night twice and then the full one.
We started 103 machines and dropped the three slowest. The rest still differed by a factor of 2.3. The audit found all 11 runs right, and the cluster cost 119 core-hours.

| In this order | Small night, first run, s | Second | Its task seconds | Full night, s | Its task seconds |
|---|---|---|---|---|---|
| `a9ac5500` | 32.0 | 26.0 | 1,042 | 106.2 | 5,202 |
| 0.8.0 | 40.5 | 22.9 | 1,047 | 100.5 | 5,601 |
| `a9ac5500` | 41.4, from the leader's log | 23.3 | 1,036 | 95.0 | 4,942 |
| 0.8.0 | 33.6 | 23.5 | 1,064 | not run | |

The budget ended there, so these are two turns and not three. One worker's machine and one of the store's were lost before the first run. The worker's share was made again on a larger machine, of which it used one core.
The dead store machine was still among the gateways in the first turn, and only then.

| For a million events, in the two turns of `a9ac5500` | 60 million a worker | 300 million |
|---|---|---|
| Core-seconds rented: workers times the run's time | 0.433, 0.388 | 0.354, 0.317 |
| Core-seconds used by the workers' machines, from `/proc/stat` | 0.193, 0.192 | 0.180, 0.171 |
| Task seconds | 0.174, 0.173 | 0.173, 0.165 |

**There is no cliff: the target is met by each measure.** The full night was a turn's third run, so its code was a little warmer. A worker's process stayed under 2.31 GiB at both sizes, and used at most 0.8 GB of disk.

**We are still no faster than 0.8.0 on real machines.** The small night used 11.5 to 11.7 processor seconds a machine in both releases. The full one used 54.1 and 51.2 against 56.2.
On one machine we take 0.8 of 0.8.0's time, but over a third of [that gain](final-roofline.md#the-wall-clock) is in the client's start, which these times leave out, and in admission, which is a twenty-fifth of them.
Why the rest does not show here we do not know: these runs were not profiled.

| The first full night | Seconds | Busy, the median machine | The busiest | What bounds it |
|---|---|---|---|---|
| Scan and first exchange | 66.7 | 35 | 67 | The slowest machine. With one copy, nobody can take its files. |
| Dedup | 14.3 | | | Its tasks take 10.9 s a worker. |
| Lines | 16.7 | 5 | 11 | The store |
| All | 106.2 | 59 | 99 | |

**Bare uploads were slower than ours.** Every worker sent 120 MB with curl, in ten files one after another, and the last had finished after 27.3 s (the first after 21.1). That is one trial, after the store had filled for ten minutes.
It suggests that the last stage needs a larger store or earlier uploads, and not a better way of sending.

`output` of the full night's 1,241 files took 1.15 to 1.60 s in six calls from a one-core client, which still **misses** 1 s. For a key without a published run it took 0.7 to 0.8 s, so most of it is the client's start and its handshake.

One first run spent 7.2 s of its admission in pinning, though every machine had answered the survey after 0.8 s. We did not find out why.
A run that was submitted while one worker had never joined was refused within a second, with the count of files that it lacked.

**The hard night was not run,** so at full size it is still not audited. Its expected result would have taken over 20 minutes more.

**What wasted machines.** The first run came after 80 core-hours. Generating took 14 minutes and the expected results 14 more, both at the pace of the slowest machine.
We started a worker beside the audit's last step, and the kernel ended it for want of memory. We also gave the cluster back without the client's records, so only the first turn has times for its stages.

## The tables of releases 0.8.0 to 0.12.0

The input lay on the workers' disks, and times run from submission to publication. The audit found every run right, except the hard night on 468 workers, which it did not check.

### Calm nights

Each release had three turns on the same machines, store and input. A turn began with new processes and empty page caches. First runs had unequal time to warm up, so compare the later ones.

| Workers, events and seed | Code | First runs, s | Later runs, s | Their median |
|---|---|---|---|---|
| 468, 30 billion, 80119 | 0.11.0 at `60d2941b` | 45.5, 40.4, 30.1 | 29.1, 24.7, 24.2 | 24.7 |
| | 0.8.0 (`9f94e8c0`) | 42.4, 40.2, 35.5 | 24.3, 24.7, 25.3 | 24.7 |
| 132, 7.9 billion, 65068 | `842dee14`, before 0.11.0 | 24.5, 21.5, 20.9 | 19.0 to 22.0 | 20.3 |
| | 0.8.0 | 22.3, 23.0, 25.7 | 18.0 to 20.6 | 19.2 |

The target of 0.65 of 0.8.0's time is **missed** at both sizes. The last turns lacked up to six machines.

The hard night took 41.3 s on 468 workers, and 29.2 and 27.5 s on 132. That meets the target of twice the main job.

### The full night on 100 workers

Here each file had one copy, and each release had two turns, with seed 91733. These are later runs.

| Events a worker | 0.12.0 at `a9ac5500`, s | 0.8.0, s | Core-seconds that 0.12.0's workers were held for a million events |
|---|---|---|---|
| 60 million | 26.0, 23.3 | 22.9, 23.5 | 0.43, 0.39 |
| 300 million | 106.2, 95.0 | 100.5 | 0.35, 0.32 |

Five times the share costs no more an event, which meets the target. With one copy, the slowest machine sets the time of the scan.
`output` of the full night took 1.2 to 1.6 s on a client of one core, which **misses** the target of 1 s.

### Faults in the full night

These are single runs of `60d2941b` on the cluster of 468 workers.

| Fault | Seconds | Target |
|---|---|---|
| The leader is killed in the dedup | 27.7 | Calm + 5 s: met |
| Three machines are destroyed, one after another | 33.3 | The same: **missed** |
| A zone is cut off with a coordinator for 40 s | 41.3 | Twice the calm run: met |
| Two coordinators are killed, and started 10 s later | 40.3 | |
| Every machine loses power | 101, of which 72 to 76 follow the restart | A first run + 20 s after it: **missed** |

With four new workers of 800 MB on each machine, about 1,840 in all, a first run took 135 s. A second, with ten workers killed, a machine paused and four cut off, took 93 s. The target of twice the time with one worker a machine is **missed**.
No release since [0.2.0](earlier-clusters.md) has run on 1,000 machines.

### Faults on 132 workers

These are of 0.9.0, with seed 52817, on faster machines where a calm run took 14.6 s and a first one 18.3 s. [The journal](worst-night-on-132.md) says when each fault struck.

| Fault | Two runs, in seconds | Target |
|---|---|---|
| 1% packet loss on 5% of the workers | 14.6, 14.8 | Calm + 5 s: met |
| A one-way cut between two workers | 15.0, 14.8 | The same: met |
| Two machines five times slower | 14.2, 14.3 | The same: met |
| Two workers paused until after publication | 16.1, 16.2 | The same: met |
| A worker of the largest customer killed | 14.6, 14.7 | The same: met |
| A worker killed at the end of the first exchange | 14.2, 14.7 | The same: met |
| The leader killed mid-run | 17.2, 14.4 | The same: met |
| The leader killed just before the commit, and just after it | 15.7, 19.2 | The same: met |
| The leader cut off with 5% of the workers | 19.7, 20.5 | The same: **missed** |
| Two machines destroyed, when a calm run took 18.6 s | 20.6, 19.7 | The same: met |
| A zone cut off with a coordinator for 40 s | 20.6, 26.7 | Twice the calm run: met |
| A store machine paused for 30 s, which held bare uploads for 31 s | 47.8, 45.3 | Calm + 8 s beyond the store's outage: met |
| A store machine destroyed, while three workers lack a third of their links | 38.1, 42.9 | The same: not shown, since the outage was not measured |
| Every machine loses power, and is started 4 s later | 42, 48 after the start | A first run + 20 s: **missed** |

These are of `842dee14`, where a calm run took 20.3 s.

| Fault | Seconds | Target |
|---|---|---|
| The leader killed just before the commit | 23.2 | Calm + 5 s: met |
| A store machine destroyed, which held bare uploads for 24 s | 41.8 | Calm + 8 s beyond the store's outage: met |
| SIGTERM to a zone | 21.5, 27.0 | Nothing redone: met |
| A worker killed and replaced every 2 s | 37.1, 49.8 | Twice the calm run: **missed** once |

### Hardware and commands

The machines are virtual, with AMD EPYC processors. Those on which `842dee14` ran lacked AVX-512. Speeds differ between machines by a factor of two or more, and between runs, so
figures from different clusters cannot be compared. Traffic goes through tunnels that use the machines' own cores, which is slower than a real network.

A worker has one core and 4 GiB, runs with `--slots 1 --memory 3g`, and reads input from its own disk. On 132 and 468 workers, each file has a copy in each of three zones; in the full night the slowest machines may have lacked some of theirs. The store is MinIO with synced writes and two parity shards.

| Workers | Three coordinators of | Store |
|---|---|---|
| 100 | 2 cores | 14 machines of 2 cores, of which one was lost |
| 132 | 2 cores | 8 machines of 4 cores |
| 468 | 4 cores | 28 machines of 4 cores |

The steps are those of `deploy/night.sh`.
