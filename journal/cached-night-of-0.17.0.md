# Why the cached night became slower

## The problem

From the page cache, `ac73790d` was [7 to 27% slower](checks-of-0.17.0.md#later-figures) than 0.15.0, although it [no longer stored such a night's rows](price-of-storing.md). The target is no slower.

## How it was measured

The night has 200 million events (seed 73019) and lay in memory, on a virtual AMD EPYC of 32 cores that ran nothing else. Four clusters ran side by side with `bench/store/drive.py`, each on eight cores drawn anew in each round.
Each had four workers of two slots and 2 GB, and settled the night three times with an empty shelf. All tables were equal. Neighbours cost every build about a quarter, so these times are longer than a lone cluster's.

## Which build

Means of six rounds, in seconds:

| | First run | Its scan | Second | Third |
|---|---|---|---|---|
| 0.15.0 | 6.83 | 3.05 | 5.18 | 4.30 |
| 0.16.0 | 7.00 | 3.18 | 5.34 | 4.88 |
| `5b431142`, which always stores rows | 7.62 | 3.71 | 5.50 | 5.05 |
| `a1dc032c` | 7.70 | 3.71 | 5.28 | 4.78 |
| That with `--without reuse` | 7.39 | 3.40 | 5.48 | 4.91 |

Later runs were noisy here, since the last cluster of a round had the machine to itself. So in the next five rounds every run began together with its neighbours'. The switches are in `bd2a311a`.

| Means of five rounds | Scan tasks | First run | Second | Third | Their scans | Their admissions |
|---|---|---|---|---|---|---|
| 0.15.0 | 80 | 6.59 | 5.27 | 4.71 | 3.14, 2.85, 2.61 | 0.86, 0.57, 0.47 |
| `a1dc032c` | 168 | 7.05 | 5.58 | 5.27 | 3.58, 3.09, 2.98 | 1.01, 0.63, 0.61 |
| No cutting for growth, and no checkpoints | 80 | 7.07 | 5.28 | 5.18 | 3.39, 2.83, 2.87 | 1.12, 0.61, 0.60 |
| No cutting for growth, and no reuse | 80 | 7.08 | 5.64 | 5.31 | 3.28, 2.97, 2.82 | 0.95, 0.64, 0.59 |
| *With other neighbours:* `a1dc032c` | 168 | 6.92 | 5.42 | 5.27 | 3.41, 3.01, 2.94 | 1.00, 0.58, 0.55 |
| No cutting for growth | 80 | 6.90 | 5.37 | 5.28 | 3.36, 2.92, 2.85 | 1.00, 0.59, 0.57 |
| No checkpoints | 168 | 6.92 | 5.43 | 5.36 | 3.43, 3.03, 3.04 | 1.07, 0.57, 0.57 |
| Snappy always by lists | 168 | 7.10 | 5.53 | 5.38 | 3.67, 3.20, 3.12 | 0.99, 0.56, 0.56 |

So the loss is 6 to 12%, and nearly all of it is in the scan and the admission. **It has no single cause.**

| Part | Size | Evidence |
|---|---|---|
| [Cutting for growth](homes-by-pace.md#tasks) doubled the scan's tasks | 0.05 to 0.25 s of the scan, and within the noise of a whole run | The table |
| Admission finds the stable filter, asks the shelf and learns facts | 0.06 to 0.15 s | The leader logs 40 to 50 ms for the shelf alone |
| A scan task names its group and opens a bundle, even if it stores nothing | 1.6 ms a task | A profile |
| 0.16.0's scan was already slower | 0.13 s in a first run | The first table |
| Opening, checking and hashing each file cost a little more in several places | About 2% of the tasks' time | The same profile |

The profile is of 60 million events on a busy machine, by async-profiler, with both releases running at once. The tasks had 4,902 samples against 4,763, and no method stood out.

## What changed

A scan is now cut for growth into tasks of a quarter of an estimated second, and not an eighth (`1a35b78f`). A night of 7.5 billion events still reaches the limit of 1,280 tasks (arithmetic). The rest was left, since no part is worth over 2%.

## Wrong guesses

- **Fetching ahead.** It applies only to buckets.
- **Checkpoints and stored rows.** The shelf had under 1 MB after most runs, and 33 MB at most.
- **Snappy's choice of decoder.** Under the flight recorder one worker kept to the slower way for six runs, at 1.4 times the tasks' time. Without the recorder six workers on the same machine did not.
  On the quiet one, forcing the other way lost 6% of the scan. Starting a recording probably throws compiled code away, so such profiles mislead here.

## Afterwards

This is `a1774ce6` (0.18.0) on another night (seed 51133), with the four clusters in step. The tables were equal to each other and to DuckDB's. Each cell has three rounds.

| Seconds | | First run | Second | Third |
|---|---|---|---|---|
| Four workers of two slots | 0.15.0 | 6.39, 6.30, 6.52 | 4.93, 4.86, 5.10 | 4.81, 4.57, 4.82 |
| | 0.18.0 | 6.76, 6.69, 6.66 | 5.22, 5.09, 5.20 | 4.99, 4.64, 5.04 |
| One of eight | 0.15.0 | 5.89, 5.50, 5.41 | 4.38, 4.35, 4.33 | 4.32, 4.16, 4.19 |
| | 0.18.0 | 5.78, 5.63, 6.08 | 4.47, 4.46, 4.75 | 4.63, 4.22, 4.53 |

Tuned DuckDB took 7.96 to 8.65 s in twelve runs, also four at a time. **The medians are still 3 to 8% slower than 0.15.0's, so the target is missed.**
Admission is now the largest part: 0.24 s of a first run's 0.3, and 0.1 s of a later one's 0.1 to 0.3. The next step would be to look at the shelf beside planning, and not before it.
