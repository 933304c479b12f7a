# What the simulator found, and what it could not

## What is real in it

`Scheduler`, `WorkerCore` and `LedgerState` are the product's. Tasks, pages, the network and Raft are models, and so is
the coordinator's glue between scheduler and ledger. A task's value is a hash of every page that it read, in order, and
of its attempt if it makes a choice. At each publication all values are compared with a reference, so one lost, repeated
or unagreed page anywhere shows. It also checks one publication a key, gap-free series, that no page is read after it is
freed, and that every page is freed in the end.

## Does it catch anything?

The first 1,000 seeds passed at the first try, which is no evidence for a checker. So six faults were planted in the
product, one at a time, and 500 seeds run on each.

| Planted | Nights that broke a promise or hung | Runs failed by the product's digests |
|---|---|---|
| Blocks' checksums are not compared | 27 | 3 |
| A worker ignores gaps in the leader's messages | 36 | 0 |
| A consumer does not ask a new leader again | 3 | 0 |
| A job does not hold on to its input | 424 | 0 |
| A choice is pushed before it is agreed | 1 | 15 |
| Any attempt of a choice may serve its blocks | 0 | 3 |

The last two show the digests doing their job: the run fails, and nothing wrong is published.

## 10,000 seeds

Random plans of 2 to 8 stages on 1 to 39 machines, with up to 11 faults in 8 s: kills, destroyed machines, pauses, cuts,
rotten and full disks, failing tasks, and dropped, repeated, truncated and flipped messages. A client submits a failed
key again at most three times, and only if its run was admitted before the faults stopped.

They fired 58,648 faults. No promise was broken, all 20,065 keys were published, the slowest in under 64 s, and 307 runs
started again for a lost choice. Three runs failed loudly first: one for a full disk, and two whose durable blocks could
reach no other machine.

Seeds 2880 and 3848 once used up the three resubmissions while the disk of their only machine filled three or four times,
for 0.2 s each. Our first guess was that this showed nothing about the product, and the bound was lifted for the length
of the storm. That was wrong. A worker counted as full for 30 s, and the run failed as soon as all did, without a second
look at any disk. With the bound back, all are tried twice more, 0.5 s apart (d3ee67c). Runs that failed for full disks
fell from 265 to 1, and disks that stay full still fail the scripted run within 3 s of its start.

"Published in the end" hid real faults, since a resubmission mends anything. Counting the causes of first failures found
two, both mended in aa231b3:

- Seeds 7244 and 7873 used up a task's 24 attempts within two seconds. A holder that lacked a block came back with each
  inventory, the rerun was cancelled, and the block was found absent again.
- In seed 8033 one cut between two of three machines failed a durable task: it tried three workers of the same machine.

## What only real processes showed

Copies started by a wrong estimate, streamed producers rerun for nothing (both were right, only wasteful, and the
simulator asserted nothing on them), and a leader that never had a worker. Reading the kernel showed a wrong answer that
the model of tasks cannot have: its cache of broadcast tables was keyed by run alone, so it could outlive a restart that
made the choices anew.

## Making it a forecast

It gave about 8 s for runs that took 25 to 39 s. Part of that was its input: a few files linked many times made the planner expect
almost no rows after the dedup, so it simulated another plan. The rest was what it did not charge for, which is now
`Overheads`. The plan for 500 workers, scaled down, was fitted twice.

| Workers | First fit | Measured before | Second fit | Measured at 609a1e8 |
|---|---|---|---|---|
| 16 | 30.5 | 24.6 | 21.7 | 16.9 |
| 64 | 37.3 | 34.8 | | |
| 168 | 43.5 | 38.8 | | |
| 200 | | | 32.1 | 27.4 |
| 318 | 54.3 | 50.0 | | |

At 200 the scan is 10.5 s against 10.8, the dedup 4.4 against 4.8 and the writing 4.3 against 5.5. The stages between take
12.1 s against 5.1. The planner's estimates for them are too high, and no common factor mends that. No size was held out.

Every block is an object, so 4,000 workers would need hundreds of millions. A second, fluid model of the worker would have
given up running the real code. Instead an edge of over 25 million blocks becomes a barrier and a cost, and the leader still
sees every worker and task. Its first run at that size found that [knocks could bury the leader](failure-detection.md#overload).

**For long no night on 4,000 workers ended.** After 40 simulated seconds, each further one took minutes. Counting messages by
kind showed 3.5 million between workers in that second. The plan for this size has a broadcast from 8,000 tasks, which was counted as 8,000 blocks and so never
outlined, though each of 4,000 workers gets every one. Counted as 32 million (`61c867c`), the night [ends](earlier-clusters.md#simulated) at 55.0 s.
Real workers would have to carry that broadcast, of 96 kB in all. Gathering it in one task first would be the planner's part, and has not been built.

Four times the cores are slower than the 37.0 s of 1,000 workers. With more edges outlined, a trace showed the leader, of two cores, 0.5 to 1.3 s behind for most of the first 40 s: it passes
3,000 to 4,000 tasks a second, and the plan has 148,000. Fewer, larger tasks or groups under the leader would be the remedies. Neither was tried.

The planner samples eight places, so an input of links needs eight different files, each under consecutive names.

## The model and its forecasts, as of 0.11.0

Task times are the planner's estimates with log-normal noise. A machine has 75 MB/s each way for each core and a disk of
300 MB/s, a failed one is replaced after a minute, and input is readable everywhere. The rest is fitted to
[one-core cloud machines](full-night.md#hardware-and-commands), and `--ideal` leaves it out:

| Cost | Value |
|---|---|
| A task's own processor time | half of the estimate, times `--task-factor` |
| Folding | up to half of that time moves before the task's start; this share is assumed |
| Machines' speeds | differ by up to 2.2 times; each runs at a third of its speed for 5% of the time |
| Processor time at each end | 150 µs a message, 10 µs a block, 18 ns a byte; `--cores-per-machine` models overload |
| Admission | 0.4 s and 0.07 ms a file |
| The warehouse | 3 million rows a second for each of `--store-cores` |

| Settlement job, 60 million events a worker | Simulated | Measured, warm processes |
|---|---|---|
| 16 workers | 21.7 s | 16.9 s |
| 200 workers | 32.1 s | 27.4 s |

These are the sizes that it was fitted to. Compilation and
TLS handshakes are not modelled. [The full night](earlier-clusters.md#simulated) has been simulated on up to 4,000 workers.
An exchange of over 25 million blocks is only outlined, as a barrier and a cost, and the output says so. A broadcast counts once
for each worker that reads it.

These figures are for an outline of the settlement job on 132 one-core machines, with three copies of each input file, or with shared input where a third leaves for good.
Each row has three simulated nights.

| Fault | Seconds |
|---|---|
| None | 33, 34, 32 |
| Half of the workers wake a second after the start | 32, 33, 29 |
| Three workers lack a third of their links | 35, 33, 34 |
| A third is drained during the dedup | 42, 47, 42 |
| A third is killed then | 48, 47, 48 |
| All machines lose power for 4 s as lines are written | 68, 69, 67 |
| A third is cut off for 40 s, with every copy of some files | 70, 68, 68 |

To repeat them, run `reckon.simulator.Experiments outages 132 3` on the test class path of the `simulator` module; `schedules 200 3` has smaller faults, and `reckon.simulator.Churn 132 3 8 1.2` a kill every 1.2 s.
`reckon.simulator.Seeds 0 10000` runs random plans, trials and priorities under random faults, also of the store, and checks the promises; a seed replays its night.

## `reckon simulate` in 0.17.0

Task times are the planner's estimates with noise, times `--task-factor`. A machine has 75 MB/s each way for each core and a disk of
300 MB/s, a failed one is replaced after a minute, and input is readable everywhere. The other costs are fitted to
one-core cloud machines, and `--ideal` leaves them out. `--cores-per-machine` and `--store-cores` size the machines and the store.

At the sizes that it was fitted to, it gave 21.7 s for a measured 16.9 s on 16 workers, and 32.1 s for 27.4 s on 200. Compilation and
TLS handshakes are not modelled. An exchange of over 25 million blocks is only outlined, and the output says so.
