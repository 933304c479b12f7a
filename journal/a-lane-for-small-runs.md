# A lane for small runs

## The problem

A tester (a model) ran a pipeline of 0.3 s beside a night with tasks of 20 s, on 0.15.0. It took 15 and 29 s, since it waited for a whole task at each of its stages.
As a `high` run it was quick, but one such run every 5 s cancelled 44 of the night's 239 task seconds. A few of those still took 3 and 14 s.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Keep a slot free | A worker of one slot would idle, and one of eight would lose an eighth on every night. |
| Cut the night's tasks shorter | The planner cannot see what an expression costs, and one group cannot be cut. |
| Suspend a long task | DuckDB cannot be paused inside a chunk, and the task's memory stays anyway. What is left of suspending is what the operating system does for nothing. |
| One more seat with little memory, beside the slots | Built |

## The design

The leader marks each attempt of a small run. **The worker decides where it runs,** and says so when it starts. The leader cannot: it may give a free slot to a task that still waits for its input, and
the night's next task, which was sent ahead, then takes that slot. That may be what made the tester's slowest `high` runs slow, but we did not confirm it.

A run is small if its estimate is at most 2 s of tasks. An estimate knows nothing of a costly hash, and the tester's night is of that kind. So a run also stops being small after 5 s of work,
or when a task lacks memory in the lane. Its attempts there are then queued again, which loses at most those 5 s.

A small run is outside [priorities' reservations](priorities.md#the-slots): it reserves no worker, and gives way to none. While a higher run was being planned, lower tasks on the leader's host were cancelled too.
Now they only do not start, since nobody knows yet whether that run is small. That may give back some of the 0.4 s that the cancelling gained on a single host; it was not measured.

The lane gets a sixteenth of all slots' memory, at least 32 MiB and at most a slot's. That comes out of what `MemorySplit` leaves spare, so no plan changes.

**A wrong guess** was that any other run's task is worth passing. In the simulator, 30 small runs on one core then shared it in pairs. Each seemed twice as costly, and asked the store for checkpoints.
A small run now waits for another small run's task for 250 ms.

## Measured

`bench/tenants/tenants.py DIR trickle:2000 high:2000`: four workers of one core and one slot, tasks of 5 to 6 s, one small run a second. Other work kept the machine at a load of 60 to 140,
so the night's own time can vary by more than its loss. Every answer was checked. The old release was not run again.

| Small runs | Count | Median, s | Slowest 1%, s | The night alone, s | Beside them, s |
|---|---|---|---|---|---|
| `normal` | 79 | 0.36 | 0.65 | 71.8 | 78.2 (+9%) |
| `high` | 74 | 0.30 | 0.56 | 63.7 | 74.0 (+16%) |

Each row is one run. The second is over the aim of 15%, though none of the night's attempts gave way. The small runs' own 30 to 70 ms of a worker explain about 2% by arithmetic. We could not tell the rest from the machine's noise.

## Left

- A higher run that is not small still cancels lower tasks. To keep them, both would have to fit in memory.
- A task that DuckDB cannot interrupt keeps the lane. Small runs then take free slots, as before.
