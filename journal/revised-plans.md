# A revision is a new execution that inherits

## The problem

Every stage was sized once, from 16,384 sampled rows. Twelve million rows were taken for 2,900 and broadcast, and 24 million for 732 and given to one
task. Those runs took up to 20 times as long as one DuckDB.

## Options

| Option | Verdict |
|---|---|
| Stop at marked boundaries, count, and append stages to the plan | Reasoned about only. A boundary gives up pushing ahead, and must be placed by a doubt that the worst misses do not have. An edge's partitions are fixed before its size is known, so 24 million rows that were gathered into one task are still there. Shapes, homes, folds and the workers' plan would all have to grow, and a new leader would replay a list. |
| Log only the counts, and let each leader derive the plan | Smaller entries, but a run could then not go on unless the planner repeats itself exactly. |
| **Plan everything again, log it as the next execution, and inherit equal stages** | Built. |

The execution number already fences blocks, folds, caches and commits, and [a lost choice](lost-choices.md) already hands stages from one execution to
the next. So a revision is a restart with another plan: the ledger's existing `Planned` and `Begun` in one entry. It needed no new stored format. A new leader, and a run
that is made again, find one whole plan and know nothing of revisions.

**The result of a run is that of its last plan, and inheritance is only a cache.** A stage is inherited if it equals one of the new plan in every component but the ids of columns and edges, and
reads inherited edges. That is why the rewriter may run again too, so that join order, build sides and Bloom filters can change. Choices are drawn anew. Pipelines whose window statistics
round by the plan are never revised, since the moment of a revision is a matter of timing.

The price is the work of the misjudged stage so far. So the leader does not wait for a stage to end, but projects from its first finished tasks.

## The parts

- **What is counted** is only the rows on edges, and each task's largest partition. Counts inside a task would mislead, since a join filters the scan below it. A misjudgement that reaches no edge sizes nothing.
- **Counts are named by signature:** a sum of hashes of sources, filters and joined columns, which no join order changes. A partial aggregate gives a range, from its rows divided by the tasks up to its rows.
- **The sample is not kept.** Its answers are, by a hash of each question, beside the bound pipeline in the ledger. Any leader can revise, and reads no input to do so.
- **The gate** recounts the running plan's own stages with the counts, and prices the rest of it against all that a candidate could not inherit. A candidate must take under 75% of the time, with 0.1 s added.
- **Two candidates:** the best plan for all counts, and, if that would drop a finished stage, the same joins with only the newest counts.
- The execution is halted on the scheduler's thread before the entry is proposed, so a revision never races a commit.

## Figures

Seconds on 8 cores with 4 workers of 2 slots. The cores were free, but the rest of the machine was heavily loaded, and the runs of one row were minutes apart. All rows were equal.

| Estimates | Right | A thousandth | A thousand times |
|---|---|---|---|
| Main job, 200 million events, second and third runs | 4.9, 5.0; earlier 5.7, 5.2 | 7.0, 7.0, beside the earlier pair | 6.6, 6.8 |
| The same, first run | 7.0; earlier 8.1 | 8.9 | 10.0 |
| The same, never revised, second run | | not run | 12.3 |
| TPC-H at scale 10, second pass | 22.8 | 29.0 | **46.6** |

Too high an estimate misses the aim of 1.5 on TPC-H. Query 18 takes 9.1 s for 2.6, and 7, 9, 10 and 16 take about three to four times as long. Each has spread a scan over hundreds of partitions, or
begun with the wrong join, and mostly learns it when too much is done. With a thousandth, queries 7 and 9 take about twice as long.

| Slow case, three runs in turn with DuckDB | Reckon | DuckDB | Of 1.25 times DuckDB plus 0.3 s | Revisions |
|---|---|---|---|---|
| `sorted-calendar` | 2.37, 1.30, 1.23 | 0.73 | 1.07 | 0 |
| `few-keys-many-rows/one_task` | 1.81, 1.53, 1.49 | 1.11 | 0.91 | 1 |
| `few-keys-many-rows/wrong_side` | 0.48, 0.49, 0.56 | 0.21 | 0.87 | 0 |
| `sample-blind/broadcast` | 3.23, 2.96, 2.83 | 1.69 | 1.23 | 0 |
| `sample-blind/empty_dedup` | 2.41, 2.45, 2.27 | 2.69 | 0.66 | 0 |
| `sample-blind/empty_number` | 2.71, 2.31, 2.18 | 2.68 | 0.63 | 0 |

Those include the [better first estimates](estimates.md) and faster operators. With revisions alone, each of the six was revised once or twice, and they stood at 0.87 to 2.7 of that aim on busy cores.
On workers of 700 MB and busy cores, a hidden broadcast of 24 million rows took 9.3 s with a revision and 37 s without. A join that made 25 million rows in one task failed for memory without, and took 14.5 s with two.

## What went wrong

- **The main job planned itself twice more on every night,** for 0.3 to 0.9 s of a loaded core, because one edge had 64,000 rows for 268,000. Too high an estimate, or any of a small edge, must now be off by 16.
- **One wrong estimate made twenty looks,** one for each later edge. The recounted rows of a fruitless look are now expected too.
- **Too high an estimate was learnt too late.** At first only a complete scan could show it, since the passing rows may all be in the last files. With estimates 1,000 times too high the main job took 2.1 times
  as long, on a loaded machine. Scan tasks are now in bit-reversed order, so the first eight lie all over the input. All eight must have finished, since tasks that skip everything finish first.
- **That alone made it worse: 18.5 s against 5.2 s.** The customers were counted after the scan, because their stage had the shorter chain behind it. By then only a plan that kept the scan's 920 partitions could pay. A scan of one task now goes first.
- **A smaller memory budget did not change a plan of one task.** An aggregate stayed with its single producer however large it was, and a join that multiplies rows has no edge to count them. Both are mended. That task still took 25 s to run out of memory, so a stage of up to three tasks now reports an operator that has made four million rows.
- **A revision escaped its own count** by joining in another order, which had no count and the same wrong estimate. `one_task` was revised twice. A counted join now also says how many rows each row meets in that side, whatever the order.

## Later: bounds, earlier news, and blame

- **No operator that only drops rows is expected to have more than its input.** The estimator's own rules never broke that, so it changes only what the trial's error can do: a thousand times too high
  now means that a filter is taken to keep all rows, unless it keeps under a thousandth. Both figures are below. Only a join can really be that far too high, and no trial does that alone.
- Scans of up to eight tasks go first, and a quarter of the expected rows is news while most of the scanning is ahead. A filter that keeps one region of five decides how the facts are read.
- A count above a join raises the estimate of the filters below it. Query 10 had been revised three times, since each new plan trusted the estimate behind the last surprise.
- An implied filter of a tiny table is kept whatever it is expected to drop. Without it, query 7 never learnt that 2 of 25 nations matter.
- A revision can use only answers that the first plan asked for. Query 18 lost its [clustered aggregate](short-queries.md) that way, so that question is now asked even where it does not pay.

Seconds on the same 8 cores, once each, with the rest of the machine busy. Rows were equal in all.

| Estimates | Right | Wrong | Ratio |
|---|---|---|---|
| TPC-H, second pass, a thousand times within the bound | 17.4 | 23.3 | 1.34 |
| The same, in a build without the bound | 17.4 | 32.4 | **1.86** |
| A thousandth, before the last rules above | 18.1 | 25.3 | 1.40 |
| Main job, second and third runs, a thousand times within the bound. It is not revised | 5.7, 5.6 | 7.1, 6.5 | 1.2 |
| A thousandth. Once, with no run beside it, 9.0 and 8.7 | 4.8, 4.6 | 6.5, 5.9 | 1.3 |

The right passes of TPC-H ran under a profiler, which flatters those ratios a little.

## Checks

- The simulator revises random plans up to five times under its storms, with all ids shuffled. 1,000 seeds had 6,689 revisions and broke no promise.
- 200 random pipelines were planned again with their true counts. The 122 new plans gave the reference's rows, and each of 185 inherited edges had the digests that the new plan makes by itself.
- `RevisedRunsTest` kills a real leader, and a worker, before, during and after a revision.
- `-Dreckon.estimateError=F` on the coordinators multiplies each first estimate above a source by F. The first figures above were taken before the bound, when a filter could be expected to make more rows than it reads. Later estimates inherit the error, and a join of two has it twice.

## Left

- Most revisions of TPC-H drop the small scan that caused them, since its edge changes, and a join that is really far too high still gets hundreds of partitions.
- A look takes 20 to 130 ms for a query of TPC-H and 250 to 500 ms for the main job while the workers fill the cores. The first of an execution spends about half on making the running plan again, which the admitting leader could keep.
- A finished edge with the wrong partitions is made again from its input. Reading it by producer, as if it were a forward edge, would spare that.
- Finished stages are kept only if the planner happens to repeat them. Placing their operators with the former estimates would make that certain, which matters most on large clusters, where partition counts follow the rows.
- Nothing was tried on more than 8 slots of real workers. More tasks for returning workers, and spreading a hot key, are tested only in the planner. The whole plan is logged again, with all pinned files.
- If the leader is lost between the entry and the inheritance, the new plan starts from its input.
- The counts behind `explain --analyze` are only in the leader's memory, and its timeline lacks the attempts that a revision dropped.

## New slots, and tasks that are slower than planned

A cluster that grew from 2 to 12 workers used six of them, and twice logged "Found no better plan". Its tasks took 4.7 s and were estimated at 88 ms, so no change seemed worth its tenth of a second.
Now the leader measures how many times their estimate the tasks take, running ones included. It counts only stages whose tasks take a second, and only when the slots have grown,
since the first tasks of a new process are slow too.

| Try | Outcome |
|---|---|
| Multiply both plans' times | 2 million rows still got at most 16 tasks, against 12 before. |
| Also size by it, as if there were so many more rows | 48 tasks, but 5.5 s against 6.3 s: the fixed costs of tasks and stages had been multiplied too. |
| Multiply only the work on rows | The plan is revised, in the planner's test. |

On real workers, which shared four cores, it revised one night of five. From 1 to 11 slots the stages went from 3 tasks to 33, with right rows. From 1 to 4, from 2 to 8 late in the run, and twice from 1 to 6, it found no better plan.
The likely cause is that smaller partitions make the planner spread windows in ranges, and the added stages are charged the same slowness, though the costly expression is not in them. A pace for each operator would mend that.
Whether the revised night was quicker could not be told on four cores.

A new plan changes every edge, so it drops all finished tasks, and late growth does not pay. Costly rows on a cluster that does not grow keep their few tasks.

## Plans and revisions in 0.17.0

The planner turns a pipeline into stages of tasks, the edges between them, and the consensus rounds that a run waits for.
It works from file footers and a sample of the input. A table of up to 80,000 rows and 2 MB, such as a calendar, is sampled whole.
The same pipeline, input and cluster always give the same first plan, which a run may revise. Estimates steer cost only, and never the result.

    bin/reckon explain examples/settlement/settlement.sql --input NIGHT --set day=2027-01-04 --workers 4 --slots 2

| Events, cluster | Plan | Rounds | Waits | Stages | Tasks |
|---|---|---|---|---|---|
| 1 million, 4 workers of 2 slots | default | 1 | 1 | 4 | 11 |
| 200 million, 4 workers of 2 slots | default | 1 | 8 | 17 | 198 |
| 200 million, 4 workers of 2 slots | naive | 15 | 14 | 29 | 1,002 |

A *wait* is a step that needs all of its producers to have ended, and the table counts the longest chain of them.
`explain` shows the naive and the chosen plan side by side, then the rewrites, operators, rounds, stages and edges. Beside each
estimate, "up to" is the most rows that would be no surprise.

Workers may still be starting when a run is planned. So large work is cut finely however few slots there are: a scan into tasks of about an eighth of a second by the estimate,
and an exchange into partitions of about two million rows, up to what 128 slots would get.

The leader compares the rows on each edge with their estimate. It plans the pipeline again with the real counts when an edge gets four times
too many or too few rows, when one partition is hot, when a task multiplies its rows or runs out of memory, or when the slots have doubled. If the new plan
is clearly quicker, it is logged, which counts as a round, and takes over the finished tasks of the stages that it shares with the old one.
When the slots have grown, the new plan is sized, and both are judged, by the measured pace of the tasks so far.

### Limits

- A ledger that is recovered from the warehouse alone starts with assumed costs.
- A run is revised at most eight times.
- A filter or key whose cost has no bound in its input, such as one with `generate_series`, `levenshtein` or a lambda, is not
  computed on the sample, and gets a guess.
- A full join without equal keys, and statements that `explain` marks "on one worker", run in one task.
