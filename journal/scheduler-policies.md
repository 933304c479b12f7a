# One estimate and a few policies

## The problem

Five classes decided who runs what and who is left out: `Patience`, `Congestion`, `Thefts`, `Stragglers` and `Faults`. They shared
the open fields of `Run`, and none had a test of its own. Stealing had one formula for the time left, and copying had eight
conditions with formulas of their own. Storing and folding had to be taught to each, and were not: a stage's time was learnt
only after an upload, and a worker whose uploads were piling up counted as idle.

## What was built

*Schedule by one estimate and a few policies* (0adfe6e); its parent has the old classes. `schedule.policy` cannot see a run, and the compiler holds that.

| Class | Question |
|---|---|
| `Estimate`, from `StageTimes` and `Speed` | When will this attempt end? It fetches, computes and stores, and each phase should take what it took the others. |
| `WorkStealing` | Who would be done last, and is moving the input worth it? |
| `Speculation` | Would a copy end first, and is there room for it? |
| `FailureDetector` | Has this worker been silent for too long? [Its rules](failure-detection.md) are unchanged. |
| `LinkJudge`, `Exclusions`, `Retries` | Which end of a cut is to blame, for how long is it left out, and when does a task run again? |

The last four read no estimate, since silence and errors say nothing of a task's length. A worker reports how long it folded for a task,
so the price of leaving home is measured and needs no constant.

Deleted: the moving average of copies that lose, the floor under a running attempt's time left, the separate rules for a slow worker in an
unmeasured stage and for a late upload, and a rule that blamed the second source that a moved task could not hear. The count of
tuned numbers fell less than was hoped: from 39 named ones in those five classes to 31, and 6 more in the table of phases. What changed is that each belongs to one question.

## How late is late

An overdue phase is taken to have some multiple of its delay left. Simulated, in seconds, as means of 96 nights; the standard error is
0.15 to 0.3 s on 64 workers, 0.4 s in the crowd and 0.08 s in the small run.

| | Old rules | Multiple 1 | **1.5** | 2 |
|---|---|---|---|---|
| 64 workers, calm | 29.8 | 29.7 | 29.9 | 30.1 |
| One of them five times slower | 32.8 | 32.2 | 31.5 | 31.5 |
| One destroyed in the last stage | 32.7 | 32.6 | 32.9 | 33.3 |
| A one-way cut | 34.9 | 34.6 | 34.5 | 34.6 |
| With folds and writes | 28.6 | 28.6 | 28.6 | 28.7 |
| The same, one five times slower | 31.4 | 32.0 | 31.6 | 31.2 |
| 60 workers on 10 cores | 46.8 | 46.3 | 46.5 | 46.7 |
| A run of 5 s on 8, one becoming eight times slower | 6.6 | 6.9 | 6.5 | 6.3 |

Eager copies help against a slow machine and cost a calm night, since a copy's pull takes time from its sources. With 1, a worker four times
slower finished its own large partition, which `RecoveryTest` forbids. With 2, three cures for the calm night were tried, and none was kept: the old floor
(30.1 s), counting the pull twice (29.9 s), and judging lateness by the worker's own speed (30.1 s, and 33.1 s with a slow machine).

**Knowing of folds gained nothing that these nights can show.** They move half of a task's time into its folds, which is a guess. A real dedup has not been measured under both rules.

## Storing

40 workers with 2 s of computing each, as means of 96 nights: seconds, and attempts for each task.

| | Old rules | Now |
|---|---|---|
| Every upload takes 30 s; two tasks a worker | 32.2, 2.00 | 32.1, 1.09 |
| Every upload takes 10 s; eight tasks a worker | 30.8, 1.05 | 22.1, 1.00 |
| One upload in twelve hangs for 80 s | 32.5, 1.12 | 6.7, 1.11 |

The old rules copied every task of a stalled store, which at a real one would double its load. They also allowed one copy, so a run waited whenever
that hung too. The first version of the new rules did the same, and took 36.1 s. Now a task whose attempts are all late to store gets another.

## The fault schedules

On 200 workers. `Experiments schedules 200 3` runs seed 1, and one night moves by about 2 s with any change, so the means of seeds 1 to 24 are the ones to compare. Both sides are without later changes to placement.

| | Seed 1, before | After | Mean, before | After | Worst, before | After |
|---|---|---|---|---|---|---|
| None | 33.2 | 31.3 | 33.9 | 33.7 | 37.5 | 37.7 |
| One machine destroyed late | 36.1 | 35.7 | 36.9 | 36.6 | 40.7 | 42.1 |
| One at 90% of the first exchange | 33.4 | 38.5 | 35.4 | 35.8 | 39.8 | 45.1 |
| The first range's worker killed | 37.4 | 34.3 | 36.6 | 36.4 | 42.0 | 40.0 |
| 1% destroyed | 33.3 | 32.5 | 36.0 | 35.9 | 43.2 | 41.4 |
| 1% paused | 35.1 | 35.0 | 35.9 | 35.9 | 41.7 | 40.7 |
| 1% five times slower | 38.6 | 34.5 | 36.2 | 35.1 | 38.7 | 38.7 |
| A one-way cut | 40.5 | 37.7 | 39.7 | 39.6 | 42.9 | 42.9 |
| The leader killed mid-run | 38.6 | 38.8 | 35.6 | 35.5 | 38.7 | 41.1 |
| The leader killed before publication | 33.7 | 31.9 | 34.4 | 34.2 | 37.9 | 38.2 |

Only the gain with slow machines is clear of the noise. The night of 45.1 s was not looked into. The leader cut off with 5% fails before and after, for an input file that is only behind the cut.

## What the simulator found

*Simulate folds, uploads and collected broadcasts* (0bd4668) adds all three to the random nights, from a random stream of their own.

- **A choice was agreed while its attempt was still storing**, if its stage had no edge. When that upload failed or lost a race, another attempt's
  files could be published: 5 nights in 1,000. A choice now counts only when it is finished.
- **A task that ran again only for its blocks held them until its upload ended**, though those files are never published. This was found by reading.
- **A damaged durable block cost 60 s**, 20 s for each of three backups that could never get it. That was older than storing.
- **A collector that is lost after its readers have begun is not replaced.** On 40 workers that took 1,862 messages against 116, and 1.8 s with the loss itself. It was left, since it is what every such broadcast cost before.

Faults were planted in the engine, and run on 300 seeds:

| Fault | Nights that break a promise |
|---|---|
| A job reads the blocks that are in its state | 171 |
| Blocks that found no room count as folded | 88 |
| The run does not wait for uploads | 204 |
| The collector does not let go of its blocks | 122 |
| A job takes its state in the middle of a step | 0; 40 once a simulated step changed the state at its start |
| A block that comes again is folded again, or a state with a replaced block is used | 0; `FoldingTest` now holds each |

## The rules, as of 0.11.0

### Who runs a task

The stage with the longest chain of stages behind it goes first. A task is queued at its home, or at a machine with its
files. The leader estimates when each attempt will end, from the stage's other tasks and the worker's speed. Fetching input,
computing and storing are timed apart, and a task counts as quicker where its input is folded. Two policies read that estimate:

| Policy | An idle worker | Unless |
|---|---|---|
| Work stealing | takes a queued task from whoever would be done last | moving its input costs more than it saves |
| Speculation | runs a copy of an attempt that it would beat, and the first to finish counts | a copy would take from others: only a few run when they need the store, or when workers are crowded |

Workers are *crowded* if those of some machine have more slots than it has cores, or if many stall. Give a machine no more
slots than cores, or slow tasks are copied later and bad links are found later.

### When a worker is lost

Each block that went with a worker is found again like this:

```mermaid
flowchart TD
    lost["A worker is lost"] --> move["Its partitions and unfinished tasks are spread over the others"]
    move --> need{"Does an unfinished task need the block?"}
    need -->|no| nothing["Nothing is redone"]
    need -->|yes| held{"Does a live worker hold it?"}
    held -->|"yes: kept by its producer, or a durable copy"| pull["The consumer pulls it"]
    held -->|no| choice{"Is it an agreed choice?"}
    choice -->|no| rerun["Its producer task runs again"]
    rerun -->|"for each block of its own input"| held
    choice -->|yes| restart["It is drawn again, and the stages that read it run again"]
```

The loop ends at blocks that are still held, or at the input files. A new leader starts from what the workers say they
hold, and then does the same.

A run that has had two failures more than a second apart expects more. From then on it gives a second worker a copy of each output that
is still to be read, where copying is quicker than the reruns that it should save, and keeps the blocks behind durable edges.

### When a worker comes

A worker that joins or returns becomes a home and a relay at once. The leader announces it, and every worker works out the same new homes:

| The stage's input | Its homes |
|---|---|
| has not been begun | are dealt anew over all workers. |
| is being made | move as little as evens the shares out. Producers send the moved partitions again, also when a worker has left. |
| is being read | stay. The newcomer steals tasks where that pays. |

A worker that has missed a broadcast pulls it from an earlier reader, so that latecomers form a tree of their own. The number of tasks
stays as it was planned.
