# Priorities

## The problem

Another query made tonight's run five times slower, and a backfill that drew numbers [held it up altogether](open-numbering-runs-go-one-at-a-time.md). The aim was 1.3 times its time alone, with no run starving.

## The turn

The plan already knew each series' name or its constant start. Runs whose names cannot meet now go side by side. The commit does not trust that: it compares with where the series will stand once all committed runs are visible.

A higher run sends a lower one back in the very decision in which it starts. Doing so when it is admitted was rejected, since a run that is then refused would have cost the backfill its work.
The lower run goes on at the next thousandth execution, because an execution may inherit from the one just before it, and a leader can miss the moment in the queue.

A high run that only reads what a low one writes could simply pass it. But with a third run that can give an outcome which no order of runs gives. So the low run keeps its work only if it could start
again at once with the same plan. `PrioritiesTest` checks 100 random schedules for such cycles.

| Against starving | Verdict |
|---|---|
| A run ranks as high after some time | The ledger has no clock, and an hour is too long for one cluster and too short for another. |
| After it has been passed five times | 200 queued nights of a backfill are all passed by the same five, and the sixth high run waits for all 200. |
| The same, but only the oldest run that is passed counts it | Chosen. The backfill gets every sixth turn. |

**A rule rested on the old order**, and we found it by reading, after priorities had passed the simulator and 40 nights of the fault harness. A correction may not drop keys once later runs have used the index, and "later" meant admitted later.
A backfill that tonight had passed had left tonight's keys out, and did not count. Each commit now has a `turn`, which its manifest keeps, so a recovered ledger knows it too.

## The slots

| Option | Verdict |
|---|---|
| Only order the queue | A task of a minute holds its slot for that minute. Not built. |
| Suspend the lower task | Its memory stays, and each slot's share is planned in full. Not built. |
| Give a higher run the whole cluster | A report of two tasks would cancel a thousand. Not built. |
| Reserve the workers on which it has tasks, until 1 s after the last, and cancel lower tasks there | Chosen. Without that second, lower tasks would start between any two stages. |

After 30 s the run that has been held back longest gets an eighth of the slots' time, and those attempts are not cancelled. That is long enough for a short night to have the cluster alone, and costs a long one about a seventh.
Our first version charged it for attempts that only waited for a slot, which halved its share on one slot. Seed 379 showed that a worker which was lost while it was reserved stayed so for good.

## The queue

One limit of 256 open runs let a backfill keep tonight out. A few reserved places would only move that to the normal runs, and pushing a queued night out would break what its client was told. So each priority counts only itself and those above it.
A submission without room is now refused before it is planned, since its client repeats it. The command took that 503 for a lost majority and gave up after 20 s; it now waits.

## Measured

The settlement job on 4 workers of 2 slots and three coordinators, all on 8 cores of a loaded machine. The backfill is the hard night of 200 million events on the same series. The heavy query has tasks of minutes.
Seconds from submit to visible, taken in turn, each with the ratio to the run alone just before it.

| 40 million events | Alone | Beside the backfill | Beside the heavy query |
|---|---|---|---|
| Turn and slots | 1.96, 2.05, 2.20, 2.01 | 1.18, 1.31, 1.17, 1.04 | 1.35, 1.30, 1.13, 1.27 |
| And room for the planner | 2.54, 2.85, 2.86, 2.56, 2.28 | 1.19, 0.99, 0.85, 0.90, 0.94 | 1.33, 1.14, 0.92, 1.01, 1.00 |

The first row's excess was all in admission, which took 0.9 s instead of 0.5 s, since the leader shared its cores with the workers. So workers on the leader's host now give way for 1.5 s from the submission.
The machine was busier for the second row, whose first round was also still warming up.

| 200 million events | Alone | Beside the backfill | Beside the heavy query |
|---|---|---|---|
| As it is now | 5.33, 5.77, 5.79 | 1.08, 0.98, 0.92 | 1.13, 0.93, 1.10 |

The last backfill of each table was left to finish, and its `JRN` numbers followed tonight's without a gap. These runs' rows were not compared with the reference; the fault harness does that for runs with priorities.

Later we measured it again on 8 cores that nothing else used, through HTTP. The heavy query hashed 200 million long texts. The last backfills finished, and none of 82 series had a gap.

| Events | Alone | Beside the backfill | Beside the heavy query |
|---|---|---|---|
| 40 million | 1.59 to 2.04 | 0.95, 0.98, 0.99, 1.02, 0.93 | 1.04, 1.05, 1.11, 1.14, 1.05 |
| 200 million | 4.42 to 5.20 | 1.00, 1.04, 0.97 | 0.96, 1.01, 1.07 |

## Left

- A run that loses its turn loses all of its work, also the stages before its numbering.
- A committed run that is stuck holds up the publication of all later ones, whatever their priority.
- Raising a run's priority takes a cancellation.

## The rules in 0.17.0

Runs go side by side unless their series can meet, they share an index, or one reads what the other publishes or replaces.
`'INV-' || entity` can meet every series that begins with `INV-`. Otherwise the higher `--priority` goes first, and then the earlier run.

Once it is planned, a higher run also takes the turn from a lower one that has not committed. That one is `queued` again, and later starts again with its pinned input, its checkpoints and the new history.
After the oldest waiting run has been passed five times, it ranks as `high`, but takes another's turn only if a higher run waits behind it. It never passes an earlier run of its own or a higher priority with which it takes turns.

A small run of any priority waits for no long task, and cancels none. Each worker has one *lane* beside its slots, with little memory, in which a small run's tasks share the processors with the others.
A run is small while its plan is estimated at up to 2 s of tasks, they have taken at most 5 s together, and none has needed more memory than the lane has.

A higher run that is not small cancels the tasks of lower ones on the workers that it needs. They keep their finished tasks, and after 30 s the one that has waited longest gets an eighth of the slots.

The queue is full once 256 runs of that priority or a higher one are open in the same project, or outside all. `run` then waits for room until its `--deadline`, or until its key is cancelled.
While such runs that have begun read 500,000 files or more, a further one with a large plan waits for them.
