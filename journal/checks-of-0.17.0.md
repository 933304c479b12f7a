# The checks of 0.17.0

## The main job beside 0.15.0

`reckon bench --events 1e8 --seed 3881 --workers 2 --slots 4 --cores 8 --runs 3` ran on an idle AMD EPYC, for `7e6d0166` and `e833e9b0` in turn. The input was in the page cache, stored work was emptied before each run, and all tables equalled the reference's.

| Seconds, in three rounds | First run | Second | Third |
|---|---|---|---|
| 0.15.0 | not kept, 3.35, 3.25 | 2.66, 2.70, 2.45 | 2.33, 2.36, 2.45 |
| 0.17.0 | 3.66, 3.59, 3.72 | 2.74, 2.56, 2.80 | 2.74, 2.51, 2.52 |

**From the page cache, a first run is about a tenth slower, and later ones 3 to 7%.** The target is no slower. These runs store their rows, which is the likely cause, but we did not time `--without reuse`. No other pipeline was timed in turn.
From a bucket, [the full night](where-the-time-goes.md) and [the slow store](stored-rows.md) show what stored rows gain.

## The tests

[The runs of all tests](ci-side-by-side.md) had these failures.

| Test | Cause |
|---|---|
| `HostileTextsTest` | It drew a project's name for each run, so the ledger refused nearly all. Once that was mended, it found that `PublishedRuns` gave a negative last turn in two ways. |
| `SqlLimitsTest` | An expected failure had stopped failing, since the view's readers now scan it separately. With a third reader the limit still shows. |
| `HeavyRunsTest` | A small run now passes a stuck task in the lane, before its worker starts again. We first made the test wait for that restart, which a second reader found weaker. Its next run is now too large for the lane, and its assertions are as before. |
| `LargePlansTest` | This was a fault of the system. The look at the shelf had moved to a thread without the budget of planning, so a huge pipeline filled the coordinators' heaps. It is back on the planning thread, before the samples are awaited. |
| `LateMachineTest`, `CostlyFaultsTest` | A small run passed in the lane, where they need it to wait for a slot. The first now has no lanes, as has one case of `HeavyRunsTest`, and the second has a run that is not small. |
| `AuditTest` | Its sound shards gave each other two minutes, and one took 135 s at a load of 140. They now have twenty. |

Most new tests of processes were not repeated ten times on two cores. [The independent check](independent-check-of-0.17.0.md) has its own entry.

## Later figures

These are of `ac73790d`, on the same kind of machine, with parts side by side on their own cores. All but the first are single runs. Rows were checked, those from the slow store only between the builds.

| What | Result |
|---|---|
| The cached night of 1e8 events, medians of three turns | 3.09, 3.25 and 3.19 s against 2.68, 2.55 and 2.99 for 0.15.0. **That is 7 to 27% slower,** and we do not know why. |
| 200 tenants, runs a minute on days 1, 6, 17, 20 and 30 | 388, 945, 1,038, 1,494 and 1,713. They stay above 1,200 only from day 19. No connection was reset on eleven new clusters. |
| `spill.py`, seconds beside DuckDB's | `batches` 35.5 and 47.5, `dedup` 10.6 and 15.9, `number` 27.8 and 82.2, and **`group` 13.9 and 8.3.** `chain` took 44.1 and `join` 19.9, where DuckDB ran out of memory. |
| TPC-H at scale 10, two passes | **16.4 and 20.9 s** against DuckDB's 10.9 and 9.5 |
| Throttled against calm, first and second run | 8.59 and 7.66 s against 8.52 and 7.16 |
| Unprepared from the slow store | 29.05 s, and 29.48 without reuse. curl took 25.24, and 0.15.0 32.78. |
| Admitting 200,000 files | 23.7 s, and 7.8 once prepared |

## The scripts of known bugs

On `5b431142`, 256 of the 267 scripts held: 27 of the 28 wrong answers, all four of stores and lost work, and 225 of the 235 bugs of earlier releases. The same 27 held on `1d110d3a`.
Someone who wrote none of the fixes found the other eleven outdated and ported them. All ports held on `1d110d3a`.

| Script | Its port |
|---|---|
| `wide-struct`, `encrypted-bucket`, `repeated-key`, `lost-copy`, `unreadable-copy`, `run-with-many-series` | Each numbered run has a table name of its own. |
| `codes-merge` | A pipeline that bills must refuse or count two codes, and count two once they are declared. |
| `reference-differs` | The run and the reference both refuse `_south.csv`, and agree under `[!_]*.csv`. |
| `s3-backup` | The control gets the client's notes from the time of the backup. |
| `first-worker-back` | It runs without reuse. It held narrowly under load, with 7.9 against 4.1 s and 10.3 against 5.7, where twice is the limit. |
| `flipped-bit` | `lag` no longer spills in DuckDB, so it has `lead(text, -1)` on 450,000 rows. |

That tester also held 56 rounded forms against exact fractions. A sum with `ORDER BY` or `ALL` was a cent off, and is mended. A `COLUMNS` with a lambda beside a FLOAT was [left open](wrong-answers-in-the-end.md):
its exact form would need that `COLUMNS` twice, which we think DuckDB does not bind. `lag(text IGNORE NULLS)` over 280 MB of long texts ran a worker of 700 MB out of heap, as it does in 0.15.0.

## The slow store and many tenants

`7e6d0166` (0.15.0) and `1d110d3a` (0.17.0) ran in turn for three rounds, on a virtual AMD EPYC of 32 cores that ran nothing else. The nights and MinIO's objects lay in memory, and the clusters' folders on one disk.
Parts ran side by side, each with its own cores, network namespace and folders. Beside two groups of `closes.py` ran `targets.py` in 0.15.0's turns, and two clusters of `tenants.py` in 0.17.0's. So the builds had different neighbours.
The host was busiest in round 1: the cores waited for it 153 and 108 s in all in the two turns, against 0 to 38 s in the later ones. Each cell lists the rounds in order.

### Closes

The night is `generate --events 2e8 --seed 580417`, with 902 files and 11 GB. The late files have the seeds 7711 to 7713. The cluster had eight cores, and the store two more.

    CORES=0-7 STORE_CORES=8-9 bench/store/isolated.sh DATA python bench/store/closes.py night --seed 7711 --rounds 1 --reckon RECKON --cases CASE...

| Pipeline | Run | Build | Seconds | MB through the store | Workers' CPU s |
|---|---|---|---|---|---|
| Settlement | Unprepared | 0.15.0 | 36.25, 34.27, 33.99 | 11586, 11584, 11604 | 122, 104, 101 |
| | Second run | 0.15.0 | 32.58, 32.33, 32.11 | 11609, 11831, 11756 | 74, 59, 58 |
| | Unprepared, checksums | 0.15.0 | 62.57, round 3 only | 23039 | 186 |
| | Unprepared | 0.17.0 | 31.06, 31.15, 30.79 | 10598, 10720, 10662 | 81, 74, 70 |
| | Second run | 0.17.0 | 4.77, 4.37, 4.72 | 432, 433, 432 | 15, 14, 16 |
| | Prepare | 0.17.0 | 27.86, 27.78, 27.99 | 10345, 10279, 10341 | 97, 100, 99 |
| | Close | 0.17.0 | 5.53, 5.51, 5.76 | 503, 601, 530 | 21, 21, 21 |
| | Prepare, checksums | 0.17.0 | 33.98, 33.05, 33.74 | 11895, 11823, 11889 | 105, 113, 123 |
| | Close, checksums | 0.17.0 | 5.38, 5.76, 5.64 | 578, 742, 635 | 22, 24, 23 |
| Many nights | Unprepared | 0.15.0 | 34.35, round 3 only | 11357 | 101 |
| | Second run | 0.15.0 | 32.83, round 3 only | 11579 | 59 |
| | Prepare | 0.17.0 | 28.29, 28.00, 28.22 | 10343, 10281, 10338 | 72, 95, 100 |
| | Close | 0.17.0 | 8.93, 6.95, 7.80 | 515, 570, 579 | 33, 27, 29 |
| Hard night | Unprepared | 0.15.0 | 41.66, 40.28, 41.45 | 13391, 13582, 13705 | 146, 123, 129 |
| | Unprepared | 0.17.0 | 35.53, 34.95, 35.44 | 12133, 12063, 12135 | 82, 83, 84 |
| | Prepare | 0.17.0 | 42.90, 42.63, 42.78 | 15850, 15749, 15841 | 197, 183, 189 |
| | Close | 0.17.0 | 12.21, 12.22, 11.53 | 1909, 1945, 1853 | 45, 47, 43 |

The three single runs of 0.15.0 came at the end of 0.17.0's last turn. In both builds, every digest of the settlement began with `cf6fb`, of many nights with `6c756`, and of the hard night with `56748`. None was compared with the reference.

| Target | By the medians | Verdict |
|---|---|---|
| A close takes a sixth of 0.15.0's run | 6.2 times as fast; by round 6.6, 6.2 and 5.9 | Met narrowly, and missed in round 3 |
| The same with checksums | 11 times as fast | Met |
| The same for many nights | 4.4 times as fast | **Missed** |
| A second run is as fast as a close | 4.7 s beside 5.5 | Met |
| The hard night's close takes half of its unprepared time | 0.34 of 0.17.0's, and 0.29 of 0.15.0's | Met |
| Preparation and close move 1.15 times an unprepared run's bytes | 1.02 times 0.17.0's, and 0.94 times 0.15.0's | Met |
| The same for the hard night | 1.46 and 1.30 times | **Missed** |

The settlement's close spent 1.2 to 1.6 s before its scan and 1.4 to 1.7 s in it, which leaves about 2.6 s after it. By arithmetic, its 530 MB need 1.3 s of the link.
The pipeline that drops nothing, a bare read of this night and `--without reuse` were not measured.

### A first run

`targets.py DATA first OLD NEW --rounds 1 --seed 590417` had eight cores, and its store four. Every digest began with `99aea`. Curl read the needed bytes in 2.78, 1.94 and 2.03 s.

| Seconds | 0.15.0 | 0.17.0 |
|---|---|---|
| First | 7.60, 6.48, 6.65 | 4.58, 3.59, 3.93 |
| Second, with no stored work | 4.35, 3.61, 3.61 | 3.04, 2.56, 2.78 |
| From the worker's launch | 12.68, 9.20, 9.34 | Cut off by our limit of 150 s for the script, 5.64, 5.95 |

The target of 4 s is met in two rounds of three. The cached night was not timed again.

### Tenants

Only 0.17.0 ran. In each round one cluster had `days:2 trickle:2000 high:2000`, and another `days:10`, or `days:30` in round 3.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Many days, runs a minute | 401, 778, 831, 1060, 1227, 981, 763, 997, 955, 1111 | **Failed on day 1** | **Failed on day 1** |
| Two days, runs a minute | 353, 730 | 433, 803 | 457, 827 |
| `trickle`: seconds at the median and at 99% | 0.15, 0.34 | 0.13, 0.21 | 0.16, 0.27 |
| Its night, beside them and alone | 61.5, 61.2 | 61.9, 62.8 | 62.4, 60.7 |
| `high`: seconds at the median and at 99% | Cut off | Cut off | 0.12, 0.17 |
| Its night, beside them and alone | | | 58.6, 60.9 |

Our limit of 245 s was too short for four nights, so the two clusters that it cut off never checked their small runs' rows. The 2,000 runs of the ten days and the 522 of round 3 were right.
`trickle` meets its targets of 5 s and 15%. **1,200 runs a minute were reached on one day of ten, and day 30 was not reached.**

**Both failures were a `ConnectionResetError` in one of the 200 clients, on a cold leader's first day.** The script does not try again after one, and we kept no logs.
We suspect that `ApiServer` listened with the JDK's default queue of 50 connections, but have not shown it.
The server's backlog is now as large as its limit of connections. We have not shown that this was the cause.
