# Spare copies in a run that keeps losing workers

## The problem

On [132 real workers](worst-night-on-132.md), a kill every 1.45 s made the main job take 47.4 s against 14.6, where the target is twice. The timeline of that run shows:

| Suspect | What the timeline says |
|---|---|
| Reruns queue on one worker | No. A lost worker's 33 scan tasks were spread over dozens of workers, and most had ended within a second. |
| Blocks are freed too early | No. Only tasks of dead workers ran again. |
| Newcomers get critical work | A little. Cold workers took 0.9 to 1.9 s for scan tasks of 0.15 s, and only they had those files. |
| Lost output is made again late | Yes. Dedup output that was lost from 9 s on was made again at 27 s, though the cluster stood idle in between. The dedup has durable edges beside its large kept one, so each task still had a holder, and nobody knew that the kept edge was gone until a reader found it absent. |
| Chains | Yes. A loss after the dedup needs that worker's scans, dedups and joins in turn. Every loss also needs the scans of all workers that were lost before it. |
| **Input without a live holder** | **The largest part, which we had not suspected.** From 9 to 21 s and from 33 to 44 s, the run waited for a machine with one input file. Three machines were down at admission, so the run never knew of their copies, and a killed worker took 8 to 12 s to join again. |

The last three have one cure: output that has a second holder needs neither a rerun nor its input.

## The options

`Churn` is that job in outline, with a restart of 10 s. These are means of 12 simulated nights on 64 workers, with three copies of the input and a kill every 1.2 s. A calm night takes 12.4 s.

| Design | Seconds | Worst | Redone |
|---|---|---|---|
| Before | 42.9 | 59.6 | 28% |
| A kept edge is made again at once when only its durable siblings are left | 35.0 | 52.7 | 23% |
| And after two failures, all output but the scan's is copied | 20.3 | 27.4 | 6% |
| And the scan's too | 16.8 | 21.6 | 1% |
| **Each stage by its price** (8 nights) | **15.9** | 16.2 | 1% |

We expected a copy of a cheap later edge to be enough. It leaves the scan's reruns, and with them the waits for input.

The copies are the handovers of [draining](drain-and-zones.md), so neither the workers nor the protocol changed. They are not synced, and no task waits for them, unlike a durable edge's.
The rate is the run's failures, less one, over its time so far. Workers that go within a second are one failure, and drains and workers that return with their output are none. So a calm night, and one that loses a zone, copy nothing.
A stage is copied once the failures that are expected in the rest of the run, times its chain of reruns, exceed its bytes a worker over the assumed speed of a link.

## Results

On 132 simulated workers a calm night takes 12.9 s. These are means of 8 nights with a kill every 1.2 s, and the worst in brackets (`Churn 132 COPIES 8 1.2`).
Two copies stand for a run that does not know of all three, and the real run lay between the rows. `Churn` charges no processor time for moving bytes, so **copies are dearer on real one-core machines**, where this has not run yet.

| Copies of the input | Before | After |
|---|---|---|
| Three | 24.4 (31.4) | 15.7 (16.4) |
| Two | 116.6 (223.3) | 21.4 (24.9) |

Real processes: 200 million events on 32 workers of one slot and 600 MB, with `bench --faults random-kills@GAP`, one run each. They shared 8 cores with other work, on a machine with a load of 100 to 200, so calm runs
alone differed by more than twice. Kills also came less often than asked, about one in 4 s, which is a quarter to an eighth of a calm run and not a tenth. There is no run of the old code beside them.

| Gap asked | Kills | Calm | Under kills | Redone | Output |
|---|---|---|---|---|---|
| 3 s | 5 | 16.6 s | 19.8 s | 2.7% | equal to the reference |
| 1.2 s | 8 | 23.6 s | 31.3 s | 1.5% | equal |
| 1.3 s | 7 | 30.5 s | 26.9 s | 1.7% | not compared: our time limit ended the benchmark first |

**`keep` now does as well as `durable` under frequent losses.** On the 8 workers with fast links of `LearntPricesTest`, over 60 nights, it fell from 66.6 to 37.8 s, against 37.0 for `durable` and 36.9 for `auto`.
That test had required `auto` to beat `keep`, and over its 10 nights `keep` now won, 34.1 s to 36.5. It now requires `auto` to be within 10% of both, to beat `stream`, and to have made most edges durable.
The prices [have since learnt of spare copies](prices-with-spare-copies.md), and the test is as strict as it was.

The simulator's random nights of seeds 0 to 9,999 all pass with this design (a19cf7e2).

## The other two misses of that cluster

**The drain that redid 52 task seconds** lost exactly the 43 dedup tasks that had run on draining workers. In 0.9.0 a durable copy counted as all of a task's output, so the workers left without handing over
the kept edge. That had been mended since (45d55a4c). The first drain missed it because it struck in the scan, which has one edge.

**The leader that was cut off with seven workers** cost 5.1 and 5.9 s. In the second run, 14 dedup tasks ran again 1.2 s after their readers had begun, which is the late discovery above.
In the first, the new leader took 1.7 s from its election to the run's start, against 0.3 s in the second. It starts no run before it has looked at the warehouse, which is the likely cause; the log does not say.

## What is left

- **Copies that missed the survey stayed unused,** until [they were vouched for](late-copies.md). A large file is pinned with the times of its surveyed copies, so no other copy can be opened. A rerun could do without that, since its digest must equal the first attempt's. It would have to be compared before any block leaves.
- A new leader or a new execution counts failures from zero.
- An heir pushes its blocks to homes that have moved, as their producer does, so those travel twice.
