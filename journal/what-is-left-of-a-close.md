# What is left of a close on the slow store

## The problem

[The last check](checks-of-0.17.0.md#closes) left three things open. `many-nights.sql` closed only 4.4 times as fast as 0.15.0 ran it, where the target is 6. What storing costs a run from a bucket was not measured, and neither was a pipeline that drops nothing.

## The runs

The night is `generate --events 2e8 --seed 581243`, and the late files have the seeds 7900 to 7902. The code was `c2c8a95d`, and 0.15.0 `7e6d0166`. The cases are those of `bench/store/closes.py`, each on a new cluster.
Three clusters ran side by side on an idle AMD EPYC of 32 cores, each with eight cores and its own store on two more. Each cell lists three rounds, in which the cases took turns. All tables of one pipeline were equal, 0.15.0's too. None was compared with the reference.

| Pipeline | Run | Seconds | MB through the store | Workers' CPU s |
|---|---|---|---|---|
| Settlement | Unprepared | 31.31, 31.01, 31.09 | 10717, 10599, 10598 | 76, 75, 74 |
| | Without reuse | 31.68, 30.47, 30.75 | 10320, 10327, 10327 | 80, 65, 67 |
| | Prepare | 28.39, 28.27, 28.21 | 10323, 10339, 10345 | 104, 106, 101 |
| | Close | 5.88, 6.05, 5.52 | 531, 613, 512 | 23, 23, 22 |
| Many nights | 0.15.0 | 36.75, 35.59, 35.28 | 11442, 11406, 11353 | 126, 114, 113 |
| | Prepare | 28.34, 28.42, 28.28 | 10323, 10337, 10343 | 103, 105, 102 |
| | Close | 7.59, 7.76, 7.48 | 525, 625, 494 | 29, 30, 29 |
| Drops nothing | Unprepared | 24.75, 24.40, 23.89 | 8547, 8548, 8549 | 65, 52, 51 |
| | Without reuse | 23.59, 23.77, 23.87 | 8547, 8547, 8550 | 49, 46, 48 |
| | Prepare | 1.61, 1.43, 1.53 | 58, 52, 51 | 3, 2, 3 |
| | Close | 23.44, 22.96, 23.73 | 8469, 8469, 8469 | 47, 45, 52 |

**Storing costs the settlement 1% of its time by the medians,** and 2% in the worst round. It costs an eighth more processor time, which the wait for the store hides.
**A pipeline that drops nothing takes 1.03 times as long as without reuse,** and 1.049 in the worst round, of which 0.3 to 0.4 s are in admission. Its close takes 0.96 times as long as its unprepared run.

## Where a close's seconds go

These are medians. The parts do not overlap, and the client's own start and end add 0.2 s.

| Part | Settlement | Many nights | Of which |
|---|---|---|---|
| Before the scan | 1.6 | 1.5 | On a new leader, 0.7 to bind, 0.2 for the shelf and 0.3 to plan |
| The scan | 1.4 | 1.7 | About 400 MB of stored rows and late files, which need 1.0 s of the link |
| The other stages | 2.2 | 3.1 | Many nights also sorts, checks and writes the claims of three indexes. |
| The commit | 0.4 | 1.1 | Making the run visible took 0.17 and 0.85 s |

The limit is the cores, since the bytes need only 1.3 s. Workers and coordinators spent 29 and 36 processor seconds, which are 3.6 and 4.5 s of eight cores. So both closes take 1.6 to 1.7 times their limit.
Most of the gap is admission and the commit, during which the workers have no task.

**Many nights misses its sixth because it does more after the scan, and no preparation can take that away:** claims depend on the history. 0.15.0 spent as long there, 2.7 s and 1.1 s, but hid it behind a scan of 29 s.
A sixth would be 5.9 s, which is the settlement's time with no claims at all.

## What was mended

The store copied the claims of one index after another, each with a look before and a list after. `f5722c37` does the indexes side by side.
With 40 million events on a busy machine, making the run visible then took 0.36 s in place of 0.74, in one run each. The table's closes were not timed again, and even 0.5 s less would miss the sixth.
