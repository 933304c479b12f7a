# Machines that are slow for a second

## The problem

After the scan a worker has two or three equal tasks in each heavy stage, and all wait for the last. On 64 real one-core workers the
median worker ended the dedup stage after 2.1 to 2.3 s, and the last after 3.5 to 4.0. No task was stolen in time to help.

## Is a slow machine known beforehand?

We had planned to give slow machines smaller ranges. That needs a speed which holds. In three runs, workers' mean task times lay between 0.5 and 2.0
of the stage's mean. Their correlation over the workers:

| Between | Correlation |
|---|---|
| A run's scan, and its dedup | 0.61 to 0.70 |
| A run's scan, and its charges | 0.34 to 0.39 |
| A run's scan, and the next run's dedup | 0.33, 0.35 |

All had the same kind of processor, so the cause is likely to be their neighbours on the hosts. Homes are fixed as a run begins, when only the third
line is known, and that would remove 6% of the deviation. **Weighted homes were not built.**

## Why nothing was stolen

Both prices of leaving home were wrong.

| | Priced | Measured |
|---|---|---|
| Pulling a partition of 33 MB | 1.3 s, at the speed of one busy home | 0.3 to 0.4 s. A large partition is gathered from all producers. |
| Folding it again | The clock's time of its folds | Less, since the folds had shared their core with the scan. A stolen task took 0.4 s, as long as its thief's own, folded ones. |

A pull is now priced by the way that it takes, and the same comparison chooses the way. A fold reports its thread's processor time.

## What it gave

64 workers, 3.84 billion events, the same processes with the settings in turn. All runs were audited right. Here the folds' time was multiplied by 0.3, a guess at their share of the core. The processor's time took its place afterwards, and was not timed apart.

| | Dedup stage, seconds | Tasks stolen | Idle share until the first upload |
|---|---|---|---|
| Before | 3.6, 3.2, 3.5 | 0, 2, 1 | 0.16, 0.16, 0.19 |
| The pull's price alone | 3.3, 3.3 | 6, 4 | 0.16, 0.15 |
| **Both prices (kept)** | 3.2, 2.6 | 12, 7 | 0.12, 0.12 |
| Both, and stealing for 0.3 s less gain | 3.1 | 16 | 0.12 |
| Both, with two tasks a worker, not three | 3.1, 3.0 | 4, 3 | 0.16, 0.14 |
| Both, with five | 3.3, 3.0 | 28, 19 | 0.11, 0.12 |

So the two gain about 0.5 s, and less idling is not always a gain: five tasks a worker idle least, and spend it on moving and on smaller pages.
