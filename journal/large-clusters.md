# Fewer tasks and blocks on large clusters

## The problem

1,000 machines were slower than 500 in 0.2.0, and nothing since had been tried at that size. For 30 billion events in 15,000 files, each on three machines,
0.9.0 plans these. A broadcast's block counts once for each worker that gets it.

| Workers | Tasks | Blocks, millions | Now: tasks | Blocks |
|---|---|---|---|---|
| 500 | 25,892 | 23 | 21,979 | 18 |
| 1,000 | 36,177 | 60 | 26,927 | 19 |
| 4,000 of 800 MB, on 1,000 machines | 110,078 | 650 | 45,658 | 71 |

With two partitions a worker, a worker's blocks do not become fewer as its share of the night shrinks, and those of the later exchanges grow.

## The method

**Every time here is simulated**, on a machine with a load of 60 to 110. A throwaway program bound the settlement to seven real files of the full night and its 12 million customers,
repeated those files in the pinned source, and ran the real plan in the simulator.

The simulator's own costs are those of the machines of 0.2.0, and are too high: they gave 30.7 s for 250 workers. So the program used 10 ns a byte, 5 µs a block and 100 µs a message at each end, tasks of 0.7 of
their estimate, machines that differ twofold and are starved for 2% of the time, and a store of 200 cores, or 50 for 132 workers. That was fitted to [0.9.0 on 132 real workers](worst-night-on-132.md), and no size was held out:

| The end of | Scan | Dedup | Charges | The run |
|---|---|---|---|---|
| Real, two runs | 6.9, 7.3 | 8.9, 9.6 | 10.4, 10.9 | 14.3, 14.9 |
| Simulated, mean of eight | 6.8 | 8.8 | 10.9 | 13.9 |

A night on 500 or 1,000 workers takes four minutes and 10 GB to simulate, so most figures are of **one night**, which moves by about a second when machines are starved.
"Outlined" nights have no starving, and their first exchange is only a cost and a barrier. They are shorter, and compare only with each other.

## The results

| Seconds, for 30 billion events | 0.9.0 | Now | Target |
|---|---|---|---|
| 500 machines | 22.6 | 20.4 | |
| 1,000 machines | Too large to simulate | 14.3, which is 0.70 of that | 0.75 |
| 1,000 machines, outlined | 14.9 | 11.9 | |
| Four workers on each of them, with the three largest exchanges outlined | Not ended after 13 minutes of simulating | 17.9, which is 1.5 times that | Twice |

At 4,000 workers the scheduler's thread took 7.8 s, amid the simulator's own work. For 0.9.0 it took 28.8 s, in a night that a wrong outline had drawn out to 120 s.

The compiler, the collector, handshakes and memory are not simulated, and four processes on one core pay for each four times. None of this has run on more than 30 real processes.

## Each change

**A partition has a price.** It costs every worker a block from each of its tasks, and the leader a task in each stage: about 0.5 ms in all. Against 1 µs a row, the best count is the root of
rows / 500. A further wave shortens a tail of about 0.3 s, so the second pays up to 300 slots and the third up to 100, which is where it had been measured to stop paying. A single wave leaves one slot in 64 free for a lost worker's task.
At 500 workers memory still gives the dedup two waves. One wave after it gave 14.8 and 14.5 s, outlined, and two gave 15.2 and 14.8.
`--without use-one-wave` is there to compare on real machines, since one thing speaks for two waves: a worker's second upload can avoid a slow gateway.

**Small values get their stages back.** [Deriving them](move-rows-once.md) saves a wait, but sends a block of every producer down one tree, where about 32 copies are made one after another.
Among 1,000 workers that is 0.25 s for an edge of 2,000 rows, and the chain has eight such edges. A stage of one task costs 0.05 to 0.2 s. Outlined, on 1,000 workers, at 18 ns a byte and 150 µs a message:

| | Stages | From the dedup's end to the median start of the lines, s |
|---|---|---|
| Derived by every reader | 25 | 3.6 |
| Derived, after one task has joined the blocks | 39 | 4.5, of which 1.5 was one late task |
| **One task computes the value** | 39 | 2.4 |

So the planner now prices the tree, and derives only below 0.2 s. A join's small side still goes through one task that only joins its blocks. On 500 workers, outlined, nights took 14.8 and 14.5 s against 15.3 and 15.0,
**with 12 waits in place of 8**. The plan for 132 workers is unchanged. The plans for 500 and 1,000 were executed in one process on 14 million real events, and gave the reference's tables.

**Large blocks go directly up to 1,200 machines,** not 768: 14.3 s on 1,000, against 15.6 with every byte through the grid. 200 real machines had [also lost a second](grid.md#on-real-machines) to it.
It takes 2,000 connections a worker. If a real network dislikes that, `-Dreckon.exchange=grid` on the coordinators goes back.

**The leader.** At 4,000 workers 35% of its time went into looking for attempts to copy or hurry, 24% into comparing queues, and 13% into looking for silent workers.
The first and the last are now paced by how many there are. Queues are compared only if their head is more pressing than the worker's own task. In a grid, `Started` waits for the next report,
for at most an eighth of a heartbeat, which halves the reports of a short task. These were not timed apart. What remains is flat: no part has over 15%, and the largest is the run's start.
**One leader is not the limit**, so no tier below it was built.

## What lost

- **Stealing a file's task only when nearly idle.** On 132 workers, as means of eight nights, the scan ended after 7.17, 6.86 and 6.88 s if a worker helped others only with 1, 4 or 10 tasks of its own left, and after 6.78 s if it always did.
  Only three machines have a file, and at the end they may all be busy. It costs the leader a constant for each task, so it stayed.
- **Messages of 384 kB a home,** not 128: the scan ended 0.18 s sooner, and the run 0.03 s later.
- **Batching orders.** Reasoned, not built: two orders seldom go to one worker at once, and the transport already joins those in one packet.
- **Merging small pages at the collector.** Not built. It keeps the 8 waits, but the worker's core would have to read pages, and a task does the same without new code.

## Wrong guesses

- That the outline of a broadcast was sound. It charged all copies to the 95 producers of the customers, whose tasks then took 25 s, and the night 120 s.
- That one partition a worker would halve the first exchange at 500. A partition would pass a tenth of a slot's memory.

## Left

[A later entry](before-the-full-night.md) takes up the first three.

| | An idea |
|---|---|
| Four workers on one core each run a scan task and hold one ahead, so the scan's last tenth takes 3.3 s | Count a machine's cores, and not its slots, when dealing out scans. Workers that are pinned to different cores must not be taken for that. |
| Every worker gets the customers: 21 MB, as much as half of its first exchange at 1,000 | Sorted keys as differences would halve it. The workers of one machine could share one copy. |
| The leader encodes the plan again and queues every task before its first order: 0.1 s on 132 real workers, and in proportion to the files | Keep the encoded `Work` from admission. |
| Edges from ranges to other ranges are nearly all empty blocks | The leader could name the few producers that have rows. |
