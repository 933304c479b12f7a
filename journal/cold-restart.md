# From a restart or an election to the next task

## The problem

On [132 real workers](worst-night-on-132.md), a run took 42 and 48 s after a loss of power, against a target of 38. Workers joined 9 to 20 s after their start. We had blamed their trials of vector code,
but the logs show those over after 4 to 8 s. A leader that was cut off cost 5.1 and 5.9 s, against 5.

## Causes and changes

We restarted four workers of 2 GB, each pinned to one core, with three coordinators and a MinIO of four processes on four more cores, and took thread dumps twice a second. The workers joined after 13 s there too.

| Cause | Evidence | Change |
|---|---|---|
| The first round of the warm-up came before the worker's port was even open. | It took from 4 to 9 s, and the transport and the look at the warehouse followed. | The worker connects and looks at once, and only holds back its answer to the invitation. If that says that a run is going on, it waits for the trials alone. |
| The store's client was not in the start-up cache. | With it, and the next change, workers joined after 10.8 to 11.6 s, and the leader's first look took 1.6 s in place of 2.4. | It is recorded. The cache grows from 104 to 119 MB. |
| All workers tried a write to one object. | On a warm MinIO of eight local processes, 132 such writes took 1.8 s, and 0.4 s to random names. 500 took 3.7 and 1.5 s. The real workers joined at an even pace, as from a queue. | One of 1,024 names |
| A coordinator that had restarted had no connections to workers. | In the slower takeover such a leader got its inventories over 1.6 s, and the other over 0.6 s. | Workers probe the other coordinators every 10 s. |
| A new leader started no run before its survey of the warehouse. | 0.3 to 1.7 s from the election to the start, in five real takeovers | One that found its ledger current as a follower starts at once. Nothing is published before the survey. |

**The last two were neither reproduced nor timed.** They follow from the real logs and the code.

| Seconds after the restart, 40 million events | Leader | Run starts | Workers join | Published | Task seconds |
|---|---|---|---|---|---|
| 0.10.0 | 6.7 | 9.1 | 12.6 to 13.3 | 19.7 | 23 |
| 0.10.0 | 8.1 | 10.5 | 13.7 to 14.1 | 22.5 | 26 |
| The cache and the names | 6.9 | 8.5 | 10.8 to 11.6 | 17.7 | 21 |
| All changes | 7.6 | 9.1 | 9.2 to 9.4 | 19.3 | 32 |

These are single runs on a machine that others loaded, and their output was not compared. Workers now join as soon as the run starts. But one core is busy throughout, and the tasks then load and compile what the warm-up would have,
so joining early shows no gain of its own in the time to publication here.

## A sound worker was excluded

The new probes moved the simulator's random draws, and `ExclusionTest` then excluded a sound worker among four that share a core. 0.10.0 does so with one seed of eight, and the new code did with two.
A test of links gave a peer up at a fixed time after the last answer. It now also waits three times as long as that answer took, and none of 16 seeds excludes anybody.

## What is left

The coordinators are now the longest path: 4 to 5 s until they listen, 2 to 3 s to elect, and 1.5 s to survey. Their rehearsal of the planner competes with all three.
On the real machines the tasks also took twice as long without a warm-up and a page cache, which nothing here changes.
