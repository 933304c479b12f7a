# The worst night at full size, in the simulator

**Seven rules took the simulated worst night from 71.6 to 58.9 s, and nights with faults at random moments from 68.6 to 64.3.** A calm close is unchanged, at 47 s. All figures here are simulated, unless they say otherwise.

## The problem

On [real machines](the-proof.md#the-faults) the worst night took 109 and 115 s, and two runs cannot say where those seconds go. The close was also about to change its shape: each task of the dedup now reads its own stored rows.

## The model

`FullClose` has sixteen workers of eight slots, the real scheduler and exchange, and ten stages with the sizes and times of the real close. Three machines are 2 to 3.5 times slower, on links that are as much slower than 390 MB/s.
The others differ by up to 1.4 times, and all are starved now and then. Reads of the store and the dedup's checkpoint share the links, and every byte costs 6 ns of a core at each end. Admission is a fixed 7.6 s.

The *worst* night has the real one's faults: two workers go silent at 23 s, two get 25 s of notice at 30, two go silent at 37, two get notice at 44, and the leader goes silent at 51. *Random* draws each of those five moments from 10 to 45 s.

    reckon.simulator.WorstNights [trace|phases] REGROUPED 25 36 CALM WORST RANDOM    # on simulator's test class path

**The model is kinder than the machines.** In the former shape (`EXCHANGED`) it gives 53 s for the close and 89 for the worst night, where they gave 58 to 84 and 109 to 115. It has no cold compiler, no collector, and no tasks of uneven size.
The rules were chosen on seeds 1 to 24. Seeds 25 to 36 chose nothing, and gave all tables but the last.

## Where the seconds go

These are means of twelve worst nights. A moment belongs to the latest stage that has begun, or to *recovery* while a stage before that one runs again. Slots are those of living workers.

| Phase | Seconds before | After | Half, 90% and all machines done, after | Slots after: compute, read the store, wait for input, free | Why the last were last, by the traces |
|---|---|---|---|---|---|
| Admission | 7.6 | 7.6 | | Free | |
| Scan of late files | 4.7 | 4.7 | 11.9, 12.0, 12.4 | 34, 50, 0, 16% | The store |
| Dedup | 22.4 | 21.6 | 33.9, 35.1, 36.1 | 64, 22, 1, 13% | Slow machines, and the tasks of the first two that were lost |
| Totals and small stages | 3.9 | 3.3 | 40.4, 41.3, 41.5 | Small stages: 13, 2, 10, 75% | A chain of short tasks |
| Recovery | 4.8 | 4.4 | | 53, 23, 12, 12% | Restores, and then the pulls of lost homes |
| Charges | **11.6** | **5.7** | 45.7, 47.1, 47.4 | 57, 2, 1, 40% | Before: pulls through the link of a worker with notice, or of a slow one |
| Numbers | 1.4 | 1.2 | 48.1, 48.4, 48.6 | 9, 1, 2, 88% | One wave |
| Lines | **14.6** | **9.9** | 56.7, 58.3, 58.8 | 61, 0, 3, 36% | As for the charges, and the uploads |
| Election | 0.4 | 0.4 | | | |
| All | 71.6 | 58.9 | | | |

**The losses themselves cost under 5 s. The notices cost more.** A worker holds 1.3 GB or more of forward blocks for each of two stages. With notice it stopped computing, and sent those to heirs, oldest and so least useful first, while the readers pulled the same blocks through the same link.
During the charges, only 32% of the slots computed.

## The rules, and what each gains alone

| Rule | Worst | Random |
|---|---|---|
| None | 71.6 | 69.1 |
| **A handover goes by need.** Choices come first, then what is unread, then what only another loss would need. Forward blocks that have been read are not sent. Eight copies are ordered at a time, so the order can change. | 67.6 | 67.6 |
| **With that, a worker with notice runs the readers of its own forward blocks.** That leaves it no more to send than before, and after the lines nothing. It begins to hand them over once its `Notice` has only just the time. | 63.8 | 66.2 |
| **A worker keeps to its own tasks once it is 1.8 times slower,** not 2.5. Its own times raise the mean by which it is judged, so a machine that was three times slower often stole. | 68.6 | 68.9 |
| **One that is 1.5 times slower is no heir,** and is not given heavy tasks that have lost their home or run again. | 69.5 | 67.5 |
| Only two thieves, or one for four slots, pull forward blocks from one worker at once. Sixteen used to wait for one slow link, while its slots stood empty. | 71.0 | 68.9 |
| A new leader learns the stages' times and the workers' speeds from the inventories. The two rules on speed need that. | 71.6 | 68.6 |
| A loss and a notice together begin [spare copies](spare-copies.md), as two losses do. They are priced for at least one more loss. | 71.1 | 68.5 |
| **All** (`1251fad5`, `08705f75`, `b3f1ed10`) | **58.9** (52 to 67) | **64.3** (54 to 77) |

Nights differ by about 5 s, so the last three rules show no gain alone. The copies gained 2 s before the dedup had its checkpoint, and still serve a run that stores nothing. "None" is the new code with each rule switched off; the old code gave 71.6 (65 to 80) and 68.6 (59 to 86).
Of the twelve random nights, three got slower by 1 to 9 s. In the former shape, six nights gave 88.7 and 84.2 s for the worst, and 87.6 and 87.4 at random.

**The price** is that a worker with notice may now stay for most of it, where it often left within seconds. A task that is far longer than planned can be lost with it. `Report.Draining` has a new field, the time that is left.

## What one machine costs the others

| At a random moment, one machine | Before | After |
|---|---|---|
| Does nothing amiss | 46.8 | 46.6 |
| Goes silent | 49.9 | 47.9 |
| Becomes four times slower | 51.3 | 50.1 |
| Stands still for 1.5 s, is given up, and returns | | 45.9 |

**A slow machine costs more than a dead one,** since its forward blocks keep later tasks with it, and can leave only through its link.

So giving up a live worker costs nothing here, and `Receipts` was left as it is. By the code, a worker that hears no leader stops its heartbeats within 12 s anyway, so sparing one whose heartbeats arrive would seldom apply. That was not tried on starved processes.

## What gained nothing

These are from seeds 1 to 24, and all but the last from a model without the checkpoint. Only the second was committed. The others were a line or two.

| Option | Worst | Random |
|---|---|---|
| Spare copies of the dedup's output after the first loss, against the scan's alone | 75.8 against 72.2 | 86.6 against 72.1 |
| A worker with notice takes any task that fits (`1251fad5`), against only its own readers | 69.5 against 69.4 | 73.3 against 74.4 |
| Its forward blocks are handed over at once, while it goes on working | 68.6 against 66.7 | 71.6 against 71.9 |
| Witnesses for the output of every lost worker, so that a new leader runs none of it again | 69.4 against 69.2 | 74.4 against 75.0 |
| Quick workers steal from a slow one before they are idle | 63.8 against 62.0 | 66.4 against 68.6 |
| A worker that is 1.5 times slower neither steals nor fetches ahead, against the limit of 1.8 | 58.3 against 59.6 | 63.3 against 62.1 |

We had expected the first to win, since the dedup's reruns then took 12 s. But 20 GB more on the links held up everything else, and heirs push their blocks once more. The store is the better place for that copy.
The second keeps every worker for its whole notice, and gains too little for that.

## What stands in the way

The dedup takes 21 s on a calm night too, and in the model cores bound it: moving 104 GB through the tunnels takes about 620 core-seconds, beside the 970 of its tasks. After the faults, eight to ten workers have the charges and the lines to themselves.
Not built: a lost task that makes only the blocks that are missing, and a new leader that keeps the attempts which wait for input. It cancels them, and their pulls begin again elsewhere.

## Checks

2,300 random nights under faults kept every promise with all rules, 500 of them with checkpoints and 300 in a grid.
On one crowded machine, `bench/store/worst.py` closed 40 million events on four real workers under four schedules of faults, and those whose lines we kept gave the calm close's tables. Its links are loopback, so it cannot show these gains, and its times were not compared.
