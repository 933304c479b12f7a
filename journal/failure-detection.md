# Failure detection and copies

Nobody sits out after a lost race any more; see [cut links](cut-links.md).

## The problem

On a run of 5 s, a paused worker may add at most 3 s plus 30%. A time-out that is safe against a busy machine, such as
10 s, cannot meet that, and a short one will sometimes be wrong.

## Make being wrong cheap

There is no state between alive and lost. A worker is lost after 0.85 s of silence, and when it speaks again it opens a
new session with an inventory of what it holds and runs. The leader takes that in, and cancels the reruns that it no
longer needs. The same inventory serves a new leader and a gap in the numbered messages, so no control message is ever
sent again, and every lost message exercises the failover code.

Both sides discount their own stalls: a leader that was not listening credits the gap to every worker, and a worker's
clock skips its own pauses. Heartbeats come from the thread of the worker's state machine, which touches neither disk
nor tasks. In 8 real runs of 200 million events at a load of 37 to 41 on 32 cores, the log showed exactly the three
workers lost that had been paused or killed.

## What each part is worth

Simulated, each with one part changed. The small run is 5.0 s on 8 workers, with a pause at each of 40 points. The others
are one night each on 100 machines, where a single night moves by about 2 s with its noise.

| | Pause adds, mean | Worst | Calm, 100 | One machine destroyed late | 1% five times slower |
|---|---|---|---|---|---|
| As built (6c9fafa) | 1.22 | 2.24 | 28.0 | 32.2 | 32.4 |
| Lost after 10 s | 6.26 | 7.51 | 28.0 | 40.5 | 32.4 |
| No copies | 1.26 | 2.23 | 28.7 | 32.5 | 45.3 |
| No stealing | 1.12 | 2.07 | 30.1 | 36.0 | 35.6 |
| Lost output redone only when a consumer asks | 1.34 | 2.24 | 28.0 | 31.8 | 32.4 |

Starting reruns at the moment of the loss was expected to matter, and is worth about 0.1 s. Asking costs only a round
trip. It stays because it is short, and starts the rerun while the stage is still running.

Small tasks do more against the barrier than copies do. One stage on 500 workers at 25% variation, over its mean time,
as the mean of ten nights:

| Tasks a worker | 1 | 3 | 10 | 20 |
|---|---|---|---|---|
| Equal machines | 2.02 | 1.39 | 1.12 | 1.06 |
| 1% five times slower | 2.74 | 1.41 | 1.13 | 1.07 |

The known figure for one task a worker is 1.9, from 1 + 0.25 sqrt(2 ln 500). That formula is an upper bound for normal
times, whose slowest averages 1.76; the simulator's log-normal times have a longer tail.

## Wrong guesses

- **Copying by the planner's estimate** (7b86b26). Until a task of a stage had finished, an attempt was late at four
  times its estimate plus 2 s. On the first real run one stage was estimated at 42 ms a task and took 6 s, so all of
  its tasks were copied: 14 to 17 of 76 to 85 task seconds, and no copy won. Now an unmeasured stage is copied only from
  a worker known to be slow, or after 15 s more. The simulator could not find this, since its tasks obey their estimates.
- **Moving only the consumer of a cut link.** That is the cheap end to move, but every later stage waited for the same
  silence. A run of 21 short stages on 4 workers went from 5.2 s to 34.2 s. Now a second complaint makes one end sit
  out, and it takes 9.7 s.
- **Handing over when most workers are lost.** A leader that was idle or new had lost none, so it stayed though it could
  reach none; and dead workers made a healthy leader hand over. Now followers pass on the probes that they hear.

## Who sits out after a lost race

At first (`60dab0d`) any worker did whose attempt still waited when a copy finished, unless some machine had two workers. Both halves were wrong. Readers below a slow relay
lose such races with sound links, and machines with several workers and cores enough got no help.

Simulated with the measured overheads, as means of eight nights: seconds, and in brackets how often a worker of a sound machine sat out. *Chain* is six broadcasts of 20 MB
to tasks of 0.3 s. *Work* has three, each followed by a long stage. The deaf machine hears no other worker.

| 64 workers, a machine each | Chain, calm | Chain, one deaf | Work, calm | Work, one deaf |
|---|---|---|---|---|
| Nobody sits out for a race | 12.7 | 20.6 | 26.0 | 27.6 (0.9) |
| Any loser | 13.2 (15.0) | 13.4 (11.9) | 28.7 (21.6) | 28.9 (17.9) |
| The losers of a stage, if on one machine | 12.8 (0.4) | 18.3 | | |
| A loser in two stages running | 12.7 (1.3) | 15.8 (1.4) | | |
| **A loser that had begun to pull** (`dd0d47e`) | 12.6 (0.4) | 15.3 (2.4) | 26.0 | 27.7 (0.8) |

The first rule is quicker on a chain with a fault, where workers are hardly needed. It cost a calm run with work to do 10%.

With no exception for shared machines, 128 sound workers on 32 cores sat out 28 times in a chain. They did not stall, so the leader could not tell them from deaf ones. A worker now says how many
cores it has, and only more slots than cores count as crowded. On 16 machines of four cores and four workers, a chain takes 9.7 s calm, and with a deaf machine 20.6 s against 54.0 s
before. Such clusters also lose the [limit on copies](tails.md#copies-in-a-crowd), and their calm nights were no slower. None of this has run on real machines.

Still wrong: where a machine has lost a sixth of its links, [sound workers sit out](bugs/sound-workers-excluded.md) in a chain.

## Overload

With several workers to a core every process stalls for seconds. Each false loss moves partitions and redoes work, which
stalls others. A longer fixed limit would cost every real loss its seconds, so the failure detector sets the limit to three times the
stall that 3 plus 2% of the machines have had lately. A few dead machines never raise it. Workers that are still silent
count for at most 0.8 s, so a lost rack is noticed after 2.5 s, and one that comes back counts for no more than it was allowed.

60 real workers pinned to 4 cores of a busy host settled 30 million events three times, on one cluster for each row:

| | Seconds | Workers given up | Redone in the first run | Copies' share of it |
|---|---|---|---|---|
| Fixed limit (303a37e) | 58.2, 20.4, 13.7 | 301, 4, 1 | 7.8% | 19% |
| Adaptive (9aa6303) | 43.6, 16.3, 10.6 | 2, 0, 0 | 0 | 18% |
| And [fewer copies](tails.md) (ac0cb1a) | 44.8, 13.6, 10.1 | 4, 0, 0 | 0 | 3.7% |

Other changes landed between the rows, so the seconds say less than the counts. All but one of the remaining losses were closed connections.
In the simulator, 168 workers on 21 cores that stood still for a fifth of the time failed their run under the fixed limit, when
a task had used up its 24 attempts. Now they take 120 s with stalls of 0.3 s and 143 s with stalls of 1 s, against 112 s
without, and redo nothing.

Once the simulator charged the leader for messages, 4,000 workers never came up. Each probed every 100 ms until it was
invited, and then beat as often until told otherwise, so the leader fell 3 s further behind every second. Now a coordinator that owes
an answer is asked less often, and the invitation carries a pace that counts those still to join. All are up after 3.5 s.

## What the leader pays

A real coordinator on two cores ran the 30-billion night's plan over TLS, against stand-ins that only report. Second runs,
without admission:

| Workers | Run | Leader's CPU | Cores | Idle, cores |
|---|---|---|---|---|
| 500, a heartbeat and an answer every 100 ms (303a37e) | 34.3 s | 20.6 s | 0.60 | 0.43 |
| 500 | 32.8 s | 11.9 s | 0.36 | 0.16 |
| 1,000 | 21.2 s | 11.2 s | 0.53 | 0.21 |
| 4,000 (51a4637, under a profiler) | 14.2 s | 16.6 s | 1.17 | 0.27 |

Heartbeats are now capped at 2,500 a second, every third is answered, and none wakes the scheduler's thread. A profile at
4,000 showed nothing that grows with a product: the network thread took 2.5 times as much as the scheduler, mostly in TLS and
system calls. **Groups under the leader are not needed at 1,000 workers. At 4,000 it passes the limit of one core** when tasks
end as fast as these did, and the simulated leader runs up to 0.9 s behind during the scan. They have not been built.

## What a fault cost before 0.2.0

The settlement job on 200 million events at `8312f94`, with 8 worker processes of 1 slot and 1 GB, pinned to 8 of the 32
virtual cores of an AMD EPYC (Zen 3):

    bin/reckon bench --events 2e8 --seed 30518 --workers 8 --slots 1 --worker-memory 1g --cores 8 --runs 2 \
        --faults destroy-worker@2,pause-worker@4,kill-leader@6,pause-leader@7.5

The workers' faults ran on one cluster and the leader's on another, side by side with each other and two more benchmarks, each on its
own 8 cores. Each cell is one run: its seconds, those of the calm run just before it in brackets, and the share of the work
that was redone.

| Fault at | Worker destroyed | Worker paused | Leader killed | Leader paused |
|---|---|---|---|---|
| 2 s | 9.19 (9.22), 1.5% | 9.49 (10.13), 2.1% | 9.32 (8.96), 0% | 9.27 (11.22), 0% |
| 4 s | 9.27 (8.69), 4.2% | 9.29 (8.88), 6.8% | 8.80 (8.99), 0% | 9.78 (9.78), 0% |
| 6 s | 9.58 (9.22), 8.1% | 9.86 (9.31), 6.8% | 9.43 (9.73), 0% | **8.52** (8.56), 0% |
| 7.5 s | **10.41** (8.70), 8.7% | **9.82** (9.10), 8.6% | **9.64** (8.96), 0% | **8.85** (7.85), 0% |

Bold marks a fault in the last third of the calm run's time. A fault added at most 1.7 s, and all 36 outputs were right. Calm runs took
7.85 to 11.22 s, so the noise is larger than that. A pause lasts until the run ends. Before these, the two clusters
took 12.72 and 12.66 s for their first run, and 9.10 and 9.49 s for their second.
