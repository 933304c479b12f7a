# Failure detection and copies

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
  reach none; and dead workers made a healthy leader hand over. Now followers pass on the knocks that they hear.
