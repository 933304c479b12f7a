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

## What each fault costs in 0.17.0

| Fault | What to expect | What to do |
|---|---|---|
| A worker's process ends | It is noticed at once, and what is lost and still needed is restored from a checkpoint or runs again. | Start it again. |
| A worker is paused, cut off or destroyed | The same, after about a second of silence, or up to ten if many machines stall. If it returns, its work counts again. | Nothing |
| A task is slow | An idle worker runs a copy. While none of its stage has finished, that takes 15 s or more. | If the log keeps naming one worker, replace it. |
| Tasks or a disk hang on one machine | Other machines take the tasks. | Check that worker's disks and mounts. |
| A task hangs wherever it runs | The run waits, and `status` names the task. One that keeps computing is waited for without a limit. | Set `--deadline`, or `cancel` it. |
| A task goes on after its run has ended | After ten seconds of computing, or a minute of hanging, its worker starts again by itself, once no run is open or no other slot is left. On systems other than Linux it exits. | Nothing |
| A link between workers is cut or very slow | Tasks move, or one end is excluded, within seconds. A slow link to the last holder of a choice is waited for. | Mend the link. |
| A block, spilled rows or a temporary file is lost or damaged | It is sent or made again. | If it recurs on one worker, check its disk. |
| The store is slow, or an upload hangs or fails | Uploads queue. A late one goes through another gateway too, and then to another worker. `status` says when a run waits only for the warehouse. | Check the store, or give it more machines. |
| The leader is lost | The next one leads within a second or so, and keeps what the workers hold. A run that was not admitted yet is planned again, and `reckon run` sees to that. The tasks of workers that it cannot reach are restored or run again. | Start it again, to keep a majority. |
| All workers are lost, or all nodes lose power | The run goes on from its checkpoints, or from its input if it has none. The tasks that were running, those that were too cheap to store, and those that number or write, run again. | Start them again, or start new workers. |
| The coordinators restart while the store is away | The run waits for the store, and the workers keep all that they have done. | Bring the store back. |
| A worker gets notice | It drains, and nothing runs again if its tasks end in time. | Start it with the provider's `--notice`. |
| A checkpoint is lost or damaged | Its tasks are computed. | Nothing |
| The deadline passes, or a check fails | The run fails, and publishes nothing. Its checkpoints stay. | Mend the cause, and submit the key again. |
| One coordinator is gone, and a second restarts | The two go on by themselves within a minute. Open runs go on from their stored work. | Replace the lost one. |
| Most workers reach only other coordinators | The leader hands over within seconds. | Mend the network. |
| An agreed choice is lost with its copy | It is drawn again once all input can be read, and every stage that depends on it runs again. | Nothing |
| A disk is full | The task moves to another machine. If all stay full, the run fails within seconds, unless it waits for a worker that it has lost. | Free space, and submit the key again. |
| A machine lacks an input file, or may not read it | Other machines read it. The run fails, and names the file, once none can. It waits for a lost worker that has not tried. | Mend the mount or the copy. |
| A task fails | Bad data fails the run at once. Too little memory fails it the second time, unless another attempt is still running. Other errors are tried five times, on other machines if there are any. | Do what the message says, and submit the key again. |
| Workers keep dying | The run goes on until its deadline, or without one for an hour after a task's 24th attempt. But a task that ends its workers fails the run: it has lost 24 and never finished, and the dying stops when the run pauses. | Look in the workers' logs. |

The leader's log names every lost or excluded worker, failed attempt and copy.

### Slow, lost and new workers

An idle worker takes queued tasks from busy ones, and runs a copy of a slow task; the first attempt to finish counts. Give a machine no more
slots than cores: plans count shared cores once, and faults are noticed later.

When a worker is lost, its partitions and unfinished tasks are spread over the others. Each block that went with it is found again like this:

```mermaid
flowchart TD
    need{"Does an unfinished task need the block?"}
    need -->|no| nothing["Nothing is redone"]
    need -->|yes| held{"Does a live worker hold it?"}
    held -->|yes| pull["The task fetches it"]
    held -->|no| stored{"Is it in a checkpoint?"}
    stored -->|yes| restore["A worker restores it"]
    stored -->|no| choice{"Is it an agreed choice?"}
    choice -->|no| rerun["Its producer runs again"]
    rerun -->|"for each block of its own input"| held
    choice -->|yes| restart["It is drawn again, and the stages that read it run again"]
```

After two failures more than a second apart, a run expects more. From then on it gives a second worker a *spare copy* of each output that
is still to be read, where that is quicker than making it again.

A worker that joins or returns takes work from a running run at once.

Early in a long stage, the leader compares the workers' paces. One that is 1.3 times slower or quicker than the median worker becomes home to fewer or more
partitions in proportion, and the leader's log says so. That takes eight finished tasks a worker, so it concerns workers of several slots.

### Cut links

Two workers may both reach the leader and not each other. The leader then *excludes* the workers with the most bad links until no cut is left,
and their output is made again. `reckon status` names them. An excluded worker gets no work until its links pass a test. If it is the only
one with an input file, that run keeps it, and does without the other ends instead.

### Zones and draining

A *zone* is a set of machines that may fail together, such as a rack. Start each worker with `--zone NAME`, and the copy of a durable block
goes to another zone. Put the copies of each input file in different zones too, or use shared input. To try this, `cluster start --zones 3` deals
a local cluster's workers into zones, and `generate --share I/N --copies 3 --zones 3` takes machine I to be in zone I mod 3.

On SIGTERM or Ctrl-C a worker *drains*. It takes no new task, finishes those that it is running, copies its output to workers that stay,
and exits with 0. Agreed choices go first. So send SIGTERM when a spot machine gets its notice, and no finished task runs again.

A worker without a run exits at once. Any other exits when its `--notice` is over (25 s unless given), or after 5 s without a leader, and what it still held then is
lost as in a crash. It does not hand over input files. Nor does it hand over what it was sent on a `stream` edge, but waits until that is read.

### Waiting

Absent workers, hidden copies of input and a store that throttles or cannot be reached hold a run, and do not fail it. The run keeps its finished work and
does what it still can, and `reckon status` says what it lacks. It waits until its `--deadline`. Without one, it fails after an hour
in which nothing could run, also if the leader changes meanwhile. A machine counts as absent for a day after it was last seen.

### Limits

- If the leader is lost together with a worker, that worker's finished tasks run again, except those that are in a checkpoint or whose input has been freed.
  A second worker, in another zone if there is one, vouches for these. If it is lost too, all tasks that made their input run again.
- If the leader is lost with all workers, `redone_seconds` lacks the last two seconds before that, or the last twentieth of a longer run.
- A new leader finds cut links again, as does the old one after an excluded worker has restarted.
- A store that answers with other errors than throttling, 502 or 504 does not hold a run: those count as a task's failures.
- A scan task needs one live machine that has all of its files.
