# A link sends its blocks in the order of need

## The problem

[A quarter of the night](quarter-night.md) left two waits unexplained. On the worst night a small stage held the dedup back for 15 s, across a change of leader. And in a calm dedup 39% of the slots were free.

We had suspected the new leader, since a stage that is not measured yet gets 15 s before it counts as late. That was wrong. A simulated night of the same shape, with the same three faults, showed such a wait, and in it the leader did nothing amiss.
**Each link sent its blocks in the order of their making,** so whatever was needed now stood behind all that was needed later, or never:

- A new leader runs a finished task again if it was lost with its worker. That small task pulled its input from the worker with notice, behind the gigabytes which that one was handing over. The dedup needs the small stage's output, so every slot waited.
- A scan task has a block for each partition. So no task of the dedup had all of its input before the last scan task's blocks had passed, at the very end of the backlog.
- A task that a quick worker took from a slow one pulled its input behind the dedup's own output, which nobody reads before the dedup has ended.

The real runs kept no record of their queues, so that these were their causes is inferred from the likeness.

## The order

| First to last | Among those |
|---|---|
| What a reader has asked for, a durable copy for which an attempt waits, and a choice that is handed over | As they came |
| Pushes and broadcasts | By the reading stage, then by partition, which is the order in which a home runs them |
| Other handovers, spare copies and repairs | As they came, since such a copy counts only when it is whole |

A block that is queued moves forward when a reader asks for it. One that is half sent is finished first, so receivers did not change, and neither did any message.
The price is that a worker whose notice is too short hands less over, since it first sends what its peers need anyway.

## Simulated

Each worker has eight slots, sends 2.3 GB in the first exchange and 1.5 GB in the second, and has the quarter night's task times. One machine in four computes 1.4 times slower, on a link of 65%. The store's bytes are not simulated.
On the worst night a quarter of the workers are destroyed after 6 s, a quarter get 25 s of notice after 9 s, and the leader stops after 13 s. *Random* draws each of those moments from 2 to 24 s. Mean and range, in seconds:

| Workers, links, nights | Night | As made | As needed |
|---|---|---|---|
| 4, 200 MB/s, 12 | Calm | 30.4 (29.8 to 32.3) | 27.8 (26.6 to 28.9) |
| | Worst | 72.0 (68.3 to 80.5) | 59.2 (56.9 to 61.2) |
| | Random | 74.1 (67.2 to 81.7) | 61.2 (50.6 to 66.6) |
| 4, 300 MB/s, 16 | Calm | 27.5 (26.6 to 28.5) | 27.2 (26.3 to 28.3) |
| | Worst | 61.0 (59.8 to 62.4) | 59.5 (58.5 to 61.5) |
| | Random | 65.2 (58.5 to 76.0) | 57.9 (53.4 to 62.2) |
| 16, 300 MB/s, 4 | Calm | 35.1 (31.9 to 40.0) | 31.5 (31.0 to 32.0) |
| | Worst | 78.4 (76.8 to 81.9) | 66.8 (65.3 to 67.7) |
| | Random | 77.2 (70.1 to 83.4) | 66.9 (63.4 to 72.3) |

**The gain is there only while links have a backlog.** In one worst night at 200 MB/s, the dedup's first task began 9.4 s after the scan's last before the change, and at once after it. The three parts of the order were not timed apart.
`BackloggedLinksTest` has the first two waits, which took 8.9 and 9.5 s in it and now take under 1.

Of 1,000 random nights under faults, the same one broke a promise before and after. That was a fault of the commit, and is mended. Their times were alike.

## What gained nothing

These were tried on top of the new order, at 300 MB/s, and are a line or two each. None was kept.

| Option | 4 workers: calm, worst, random | 16 workers |
|---|---|---|
| The new order alone | 27.2, 59.5, 57.9 | 31.5, 66.8, 66.9 |
| A slot is given its next task early if that must pull its input | 27.2, 59.7, 57.8 | |
| The same for every task with much input | 27.1, 58.9, 58.6 | 31.5, 66.5, 74.7 |
| A worker with notice pushes to the new homes itself, in place of its heir | 27.2, 59.6, 58.3 | 31.5, 65.8, 67.1 |

## A slow sender looked like the quickest worker

With the new order, the full night closed in 85 s, and in 82 with 0.17.0 on the same machines. Its dedup lasted 30 s with three quarters of the slots free, and the small stages after it 12 s.

One machine of the sixteen lost 30% of its time to its host, and sent about 45 MB/s while its slots were busy. Every other worker's tasks waited for its blocks of the scan, and began in waves ten seconds apart.
**It alone had all of its input,** since its own blocks need no link. So it was the first to be idle, and did 59 tasks of the dedup where the others did about 30. That kept its cores from sending, and put a double share of the second exchange behind the same link.
The leader judges a worker by its tasks' times, in which none of this shows.

Now each heartbeat says whether most of the worker's links have had a backlog for half a second, and whether readers wait for it (`Lag`). It must be most, since one slow receiver gives every sender a backlog, and it is just then that stealing helps.

Simulated with 16 workers as above, and with one that sends only 80 MB/s, which needs about 45 s for its equal share. The first two columns are of one night, and the others means of four:

| A task with much input is not given | That night, s | The slow sender's tasks, of 40 that are its share | Calm | Worst | Random |
|---|---|---|---|---|---|
| No rule, blocks as made | 116 | 117 | 35.1 | 78.4 | 77.2 |
| No rule, blocks as needed | 119 | 82 | 31.5 | 66.8 | 66.9 |
| To a thief for which readers wait | 72 | 62 | | 66.8 | 68.7 |
| To any worker for which readers wait | 65 | 51 | 31.5 | 66.7 | 66.9 |
| **Nor to a thief with any backlog** | **61** | 44 | 30.9 | 67.3 | 69.4 |

So the order alone did nothing for this fault, and the rule may cost a night of random faults 2 s. Holding back the scan was not built: when it ended, that machine's backlog was like everyone's.

## The window

In that scan every worker sent about 40 MB/s, and made about 100. That fits a window of 8 MB whose acks wait 200 ms behind the store's bytes, but the wait was not measured. The window is now 4 MB a slot, and 8 MB at least.
[An earlier try](where-the-time-goes.md#what-we-tried-there-and-what-failed) gained nothing, but it was judged by the dedup, came before fetching ahead, and also let each link hold more, which lengthens the queue at a slow receiver. The simulator's acks wait for no bytes, so only real machines can judge this.

In the first full night with it, the quick workers sent 110 to 135 MB/s during the scan, and no slow machine did more than its share of the dedup. **That close still took 84 s.** Its leader was new, and took 14 s to admit it.
One machine lost 60% of its time and was given up, so its part of the scan was done again. And two machines with slow links each held about eight tasks that waited 10 to 18 s for their input, while others were idle at the end.
That is still open: a task that waits for its input is copied only once it is overdue.
