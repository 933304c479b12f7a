# A close keeps its dedup

**In the simulator, a close that loses all its workers during the charges now redoes 26% of a close, where it redid 84%. The worst night is 5 to 10 s shorter, and a calm close 1 to 2 s longer.**
The target is a quarter, so it is just missed. These figures were not taken on real machines.

## The problem

[At full size](the-proof.md#the-faults), that loss redid four fifths of a close. A checkpoint had to cost under a twentieth of the work behind it, with an upload charged to half of a worker's slots.
So the dedup's 20 GB wanted 20,000 task seconds behind them, and had 1,500 to 4,000.

## The rule

A twentieth is the price for work that will probably never be lost. A close plans for the loss, so its work need only outweigh one upload and one download. `SafetyNet` applies that price where all of these hold:

| Condition | Why |
|---|---|
| Stored rows stand for most of the input. | Otherwise the scan is most of the run, and its stored rows already save it. So no unprepared run changes. |
| The stage does not scan. | Restoring the first exchange would fetch as much as reading the stored rows. |
| Half of the work so far is behind it, and not behind another checkpoint. | The charges make another 20 GB, and pass the price too. This leaves one such checkpoint for each doubling of the work. |
| That work is 30 task seconds, and 2 s of every slot. | Less is redone in the time that new workers take to start. |

A stage is judged when an eighth of it has finished, and the choice stands. The store's speed is the assumed 80 MB/s and not the learnt one, which these very uploads would lower halfway through.
They take up to half as many connections as the worker has slots, and four at most, in pieces of about 48 MB. A task's own files count against those connections, so the lines stop them.

## The designs

The model is `FullClose`, of sixteen uneven workers. An upload costs a core 10 ns a byte, has 50 MB/s on its connection, and takes the store 1.86 times as long as a read. The first two are guesses, and the last is from the lines' rate.
New workers come 5 s after the loss. Each figure is the mean of six nights, with the redone task seconds in brackets. A calm close has 3,370.

| Design | Calm, s | All lost before the charges | During the charges | During the lines |
|---|---|---|---|---|
| Nothing large is stored, as in 0.19.0 | 44.3 | 79.9 (2,921) | 84.1 (3,175) | 82.5 (3,253) |
| Upload once the dedup has ended, on four connections (`198fe53f`) | 45.3 | 79.8 (3,127) | 81.4 (2,839) | 76.2 (2,166) |
| While it runs, on one connection | 46.1 | 73.5 (2,178) | 79.5 (2,279) | 76.8 (2,214) |
| On two | 44.8 | 69.5 (1,584) | 74.5 (1,637) | 70.3 (1,365) |
| **On four** (`b9e16d89`) | 46.1 | 67.0 (1,319) | 71.9 (1,186) | 71.2 (1,302) |

The calm figures of six nights are good to about a second. With 24 nights, the first and last rows gave 44.4 and 46.0 s. At half the connection's speed the last gave 46.5 and 72.2 s.
About 300 of each redone figure was the leader's wait for silent workers, which [no longer counts](bugs/redone-seconds-says-zero-after-a-pause.md).

**Our first guess was wrong.** Links and store are idle during the charges, so uploads that wait for them looked nearly free, and they are. But the store needs 7 s for 20 GB, and the charges are over by then: that design protects only the last seconds.
Holding uploads back while a worker lags with its blocks changed nothing, since none lagged, and was dropped.

## With the scheduler's later rules

`KeptCloses on|off SEEDS FATE...`, on the simulator's test class path, repeats this. *Off* stores no checkpoint at all. A calm close has 3,472 task seconds.

| Night | Off: mean and slowest s, redone | On | Redone of a close |
|---|---|---|---|
| Calm, 18 nights | 45.5, 49.0 | 46.6, 50.1 | |
| All lost at four fifths of the dedup | 75.3, 76.7, 2,705 | 68.3, 72.1, 1,458 | 42% |
| Between the dedup and the charges | 81.0, 84.1, 2,786 | 69.9, 75.2, 1,061 | 31% |
| Halfway through the charges | 87.1, 94.4, 2,926 | 73.3, 76.3, 898 | 26% |
| During the lines | 94.9, 97.5, 3,271 | 71.3, 73.8, 1,007 | 29% |
| The worst night | 68.2, 70.5, 701 | 62.7, **72.3**, 234 | |
| Its faults at random moments | 72.3, 81.5, 812 | 61.9, 69.3, 226 | |

One worst night of the six was slower than any without checkpoints.

**What is left** after a loss in the charges is the restore, about 490 task seconds, and the two stages behind the dedup. Both are bound by links: the 20 GB come from the store, and then cross the second exchange again. Storing them by their readers' partitions would spare that second trip.

**A stored task is always restored.** In one such night that took 0.6 s, where computing it had taken 2.7, and it fetches under half of the bytes. A rule that compares the two for each task would have chosen alike, so none was built.
A restore that is late [gets a copy, and in the end gives way](bugs/a-stall-costs-a-checkpoint.md).

## On real processes

`bench/store/lost.py` closes a prepared night from the slow store, and kills all workers halfway through the charges. Ours had 80 million events, and two workers of eight slots on two or four cores of a crowded machine.
All twelve closes, calm or lost, gave the same tables. In the one whose attempts we counted, 44 of the dedup's 48 tasks were restored, and the other four needed the scan again.

**Those runs show no gain in time, and could not.** `redone_seconds` was 51 and 62 of a calm 45 to 48, since new processes took five times as long for the scan, and the loss came half a second after the dedup. The runs without the rule fell into a load of 100 to 200.

## What it costs

A full close writes 20 GB more, which lie on the shelf until they expire, beside the 88 of its rows. A correction, and a second run from stored rows, count as closes too.
