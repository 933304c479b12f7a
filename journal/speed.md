# Speed of the settlement job

The aim: on 200 million events and 8 cores, 3 times the speed of hand-tuned Spark with Comet, cold and warm, and no slower than
hand-tuned DuckDB. The current figures are in [the benchmarks](../docs/figures.md). The earlier bottlenecks are in
[kernel](kernel.md), [parquet-reader](parquet-reader.md), [pages](pages.md) and [dedup-and-sort](dedup-and-sort.md).

## First, the real gap

On the busy development machine the job took 7.7 s warm and 12.8 s cold, and we took both for misses. In turn with the peers on a
quiet machine (`10129bd`, one round, outputs equal) it already passed:

| Seconds (CPU seconds) | First run | Second | Third |
|---|---|---|---|
| Reckon | 6.7 (46) | 5.2 (34) | 5.0 (34) |
| DuckDB | 6.8 (45) | 6.5 (45) | 6.6 (46) |
| Spark with Comet | 23.2 (147) | 16.9 (109) | 17.0 (106) |

That was 3.3 times Comet warm. Three rounds after the changes below gave 2.9, on a host whose speed moved by a third between
rounds: DuckDB, unchanged, took 6.6 to 8.1 s. Against DuckDB in the same round the first run went from 1.02 to between 1.08 and
1.18 times as fast, and the warm run stayed at 1.2 to 1.3. **So we can show a gain on the first run, and none on later ones.**
The same measurement at `a5b9074` gave 3.4 times Comet warm, and against DuckDB 1.06 on the first run (0.95 to 1.10 by round) and 1.3 later.
So the gain on the first run is within the noise too.

Against `first-version` with the naive plan (70.5 s cold, 54 to 57 warm) it is 9 times as fast. The naive plan itself now takes 39 s, so most
of that is [the planner's](rules-off.md).

## Where the time goes

The workers' profile of a third run, before the changes, with 37 CPU seconds:

| | Share |
|---|---|
| Snappy | 33% |
| The rest of the scan, of which reading files is 7% | 17% |
| Routing, encoding and decoding pages | 9% |
| The JIT, still at work | 9% |
| DuckDB | 7% |
| Copying rows after filters, dedups, sorts and joins | 5% |
| Garbage collection | 4% |

Beside that, the coordinators take 3 CPU seconds and the client 1. In wall time the client's start and admission take about
0.4 s each, and slots are idle for about a tenth of the rest, at the ends of stages.

## Not reading the tie-breakers: it cannot pay here

`event_id` costs about a fifth of the workers' time, and is needed only where two versions of an event tie on `revision` and
`received_at`. The plan was to carry a row's place instead, and to fetch the column for ties. We counted first:

| Billable rows | Count | Row groups that hold one, of 2,132 |
|---|---|---|
| All | 9,999,106 | 2,132 |
| Tied with another | 200,245 | 2,117 |
| Tied, and differing in weight | 33,403 | 2,053 |

The column has one page a row group, and Snappy must be decoded from the page's start. So the second pass would read 96% or more of the pages
and add a wait. `received_at` is needed more often still. Not built.

## Snappy with the tags found first: slower

The decoder waits on the chain from one tag to the next. So a first pass followed four such chains at once, from four places
in the page, and noted where tags seemed to start. A second pass copied. These were throwaway programs on the four dear pages, in
nanoseconds a row, the best of 60 on the busy machine:

| | `event_id` | `shipment_id` | `event_time` | `received_at` | Sum |
|---|---|---|---|---|---|
| The present decoder | 18.9 | 5.7 | 7.2 | 6.9 | 39 |
| Finding the tags alone, with `Unsafe` | 4.5 | 1.9 | 2.2 | 2.3 | 11 |
| Then a literal and a copy at a time | 23.7 | 8.1 | 10.2 | 9.9 | 52 |
| Then one tag at a time, without branches | 23.5 | 9.0 | 11.0 | 10.9 | 54 |
| The same, four tags at a time with `Unsafe` | 22.9 | 9.3 | 11.1 | 11.1 | 54 |

Finding the tags did become several times cheaper. But the copying alone costs as much as the whole of the present loop, in which it is
hidden behind the chain. We guessed that loads were waiting for earlier stores; the last row loads four tags before it stores, and gained nothing.

## What was changed

**An inlining limit could slow Snappy by a fifth.** `InlineSmallCode=600` saves the compiler work, but at call sites that do not yet look hot it
also refuses the eight-byte accessors if they were compiled first. Alone, the four pages took 38.6 ns with the limit and 31.9
without. In the one worker whose compile log we read they had been inlined, so it depends on timing. The launcher now
always inlines them (`099675f`).

**The first touch of the heap.** On the development machine the first run spent 9 to 12 CPU seconds in garbage collection, nearly
all in page faults. With the heap touched at start it spends 1.3, and the workers' start takes about 12 more. On the quiet
machine, once its memory had been used, it was only 1.6 before. Heaps under 500 MB are not touched, since such workers run many to a machine.

**The client loaded the nodes' classes.** The JVM loads all 11,000 classes of its [cache](start-up.md) at once. With a cache of its own,
a call that fails early took 0.27 to 0.33 s against 0.42 to 0.54 (`69ec4c6`). We expected that to come off every run, but on the quiet machine the time outside
the cluster went only from 0.38 to 0.45 s to between 0.35 and 0.52, which shows nothing.

**A dedup's winners were copied twice,** with all columns and then by the next filter. They are now marked and copied once (`0b1abbe`).
Copying fell from 5.5% to 3.7% of the profile.

## JVM options that did not help

Four clusters at once on separate cores, twice, which slows all of them alike. Seconds:

| Options | First run | Second and third | Workers' JIT in the third | Their GC |
|---|---|---|---|---|
| As they are | 9.4, 9.4 | 7.3 to 7.8 | 3.5, 3.8 | 2.5, 2.8 |
| `Tier4InvocationThreshold=100000` | 9.3, 9.3 | 7.4 to 8.0 | 3.3, 3.4 | 2.8, 2.8 |
| That, with higher loop thresholds and no replay of the recorded profile | 10.4, 10.4 | 7.9 to 8.8 | 2.5, 2.9 | 2.5, 2.8 |
| A young generation of half the heap | 9.1, 9.5 | 7.6 to 7.9 | 3.7, 3.8 | 2.0, 2.2 |

## Not tried

Rows that stay on their worker are still encoded as pages. Admission binds, samples and plans in turn. On the hard night the sieve's
probes are 10% of the workers' time.

## Did the work for large clusters slow one machine?

Not that we can show. `4b1af75`, from before that work, and `69d87e4` ran in turn for three rounds, each on a fresh cluster on 8
cores, and every output was right. Seconds, as the median and range:

| Night | Commit | First run | Later runs |
|---|---|---|---|
| Main, 200 million, quiet machine | `4b1af75` | 7.09 (6.83 to 7.14) | 5.26 (5.00 to 5.53) |
| | `69d87e4` | 6.54 (6.47 to 7.34) | 5.37 (4.92 to 6.11) |
| CSV, 30 million, development machine | `4b1af75` | 4.02 (3.75 to 4.05) | 2.36 (2.19 to 2.69) |
| | `69d87e4` | 3.56 (3.42 to 3.76) | 2.23 (2.15 to 2.49) |

The hard and CSV nights had taken 7 and 10 s at `a5b9074`, and 10 and 17 s at `69d87e4` beside three other benchmarks. So `4b1af75` and
`b793901` also ran in turn for three rounds, on the development machine under a load of 25 to 125. All 36 outputs were right. Wall time
means little at that load, so these are CPU seconds:

| Night | Commit | First run | Later runs |
|---|---|---|---|
| Hard, 100 million | `4b1af75` | 31.4 (31.3 to 32.2) | 22.4 (19.9 to 26.5) |
| | `b793901` | 28.2 (26.4 to 29.5) | 20.5 (19.7 to 21.5) |
| CSV, 50 million | `4b1af75` | 26.1 (25.4 to 31.8) | 16.8 (16.3 to 18.2) |
| | `b793901` | 21.8 (19.0 to 22.5) | 13.9 (12.0 to 15.0) |

The newer code is no slower. At `8312f94` the full CSV night took 11 s alone and 14 to 16 s beside three other benchmarks, on one machine
within minutes, so neighbours can make most of that difference.

## Did the last fixes slow the first run?

On the Zen 5 the first run's median was 9.4 s, where `69d87e4` had once taken 6.5 s on another machine. So the two commits ran in turn there,
three rounds each with seed 41377, and every output was right. The first runs took 7.99, 8.06 and 8.32 s at `69d87e4`, and 7.79, 8.23 and
7.29 s at `8312f94`. The fixes are not the cause.

## Release 0.3.0 against 0.2.0

200 million events on 8 cores of a Zen 3, in seconds. Side by side means up to four benchmarks at once on one machine.

**On one machine 0.3.0 was slower than 0.2.0 (`345c739`).** The two took turns, each time on a fresh cluster. Every output
equalled the reference's. Each commit below had a machine of its own.

| Commit, seed | Night | Run | 0.2.0 | That commit |
|---|---|---|---|---|
| `f5cd793`, 41177 | Parquet | First | 6.68, 6.80, 6.73 | 7.25, 7.08, 7.12 |
| | | Second | 5.07, 5.39, 5.71 | 6.30, 5.67, 5.75 |
| | CSV | First | 11.32, 11.84, 11.40 | 11.64, 12.37, 12.49 |
| | | Second | 8.98, 9.69, 8.87 | 9.52, 10.62, 9.58 |
| `0fe06b8`, 41177, side by side | Parquet | First | 11.24, 10.10, 9.44, 8.91, 8.49, 7.90 | 11.65, 11.80, 10.52, 9.05, 8.84, 8.95 |
| | | Second | 8.64, 8.75, 7.68, 7.28, 7.02, 6.76 | 9.36, 10.42, 9.34, 7.96, 8.56, 8.70 |
| `d9a16d1`, 68203, on a busy host | Parquet | First | 6.03, 8.18, 8.09, 6.06 | 10.83, 10.61, 10.63, 9.95 |
| | | Second | 4.75, 6.58, 5.87, 4.79 | 5.65, 7.35, 7.12, 7.50 |
| | | Third | 4.66, 6.30, 6.28, 4.90 | 5.20, 7.31, 6.64, 7.22 |
| | CSV | First | 10.87, 13.65, 14.02, 11.43 | 12.65, 17.83, 12.89, 15.87 |
| | | Second | 8.93, 8.63, 11.53, 8.95 | 10.56, 11.62, 10.12, 13.57 |
| | | Third | 8.43, 8.89, 11.15, 8.33 | 11.80, 13.37, 9.33, 13.57 |
| `c4bf66a`, 90412 | Parquet | First | 8.16, 7.25, 7.96 | 8.60, 9.36, 9.33 |
| | CSV | First | 12.10, 12.57, 12.80 | 14.20, 14.73, 14.67 |

By the medians, `f5cd793` took 6 to 9% longer, and the first runs of `c4bf66a`, the latest, 17% longer on both nights.
Profiles show more garbage collection and compiling, and the samples and hashes of the input.
`d9a16d1` has a new CSV splitter, but its workers also [raced two Snappy decoders](../journal/sparse-snappy.md) as they started, which they no longer do.

## Release 0.4.0 against the peers

We aimed at 2.5 times the speed of Polars and DuckDB, and reached 1.5 and 1.4. That aim is 2.5 s for a later run, or 20 CPU seconds
on 8 cores that never idle. The run takes 4.5 s and 29 CPU seconds, and 0.3 s of it pass outside the cluster.

`bench/peers/frames.py` is a terse Polars script rewritten for reading, with the same operations. To see that this did not slow the peer, the script also ran once in each
round, with right output: 6.99, 6.64 and 8.16 s for the whole process, against first runs of 6.80, 6.77 and 7.03 s without Python's start.

The Parquet first run tied with 0.2.0's on one machine and won by 12% on the next. In the one round that it lost, the virtual cores waited 6.9 s for the host's over both nights, against
1.2 s in its other two. But 0.2.0's rounds there waited 4.7 to 7.8 s, so that is no reason to set the round aside.

## Earlier figures

Medians of the main job in seconds, first run and later runs. The first three machines' processors were not recorded, and DuckDB did not change, so
its column shows their speed.

| Commit | Reckon | DuckDB | Spark with Comet | Warm ratio to Comet |
|---|---|---|---|---|
| `099675f` | 7.5, 6.2 | 8.4, 7.5 | 26.5, 17.7 | 2.9 |
| `a5b9074` | 6.55, 5.2 | 6.95, 6.6 | 24.3, 17.9 | 3.4 |
| `69d87e4` | 6.5, 5.4 | 7.4, 6.7 | 25.8, 17.6 | 3.3 |
| `8312f94`, Zen 3 | 8.5, 6.8 | 9.5, 9.4 | 30.7, 21.8 | 3.2 |
| `8312f94`, Zen 5 | 9.4, 5.9 | 8.8, 7.9 | 29.7, 19.0 | 3.2 |

On that Zen 5 the first run lost to DuckDB's in every round. Of that run, 1.2 to 1.8 s passed outside the cluster, against 0.5 to 0.6 s on the Zen 3; we did not find why.

The other nights of 200 million, three runs each. At `a5b9074` they had only each other for neighbours, and at `69d87e4` up to three.

| Night | Commit | Reckon | Spark with Comet | Spark |
|---|---|---|---|---|
| Hard | `a5b9074` | 9.9, 7.7, 6.4 | 35.5, 26.9, 26.4 | |
| | `69d87e4` | 12.1, 10.1, 9.9 | 45.5, 35.1, 33.4 | 69.9, 57.0, 57.5 |
| CSV | `a5b9074` | 15.7, 10.2, 9.9 | | 66.5, 53.0, 53.6 |
| | `69d87e4` | 19.9, 17.7, 16.6 | | 92.9, 69.9, 64.4 |

At `69d87e4`, 1 billion events took 27.6, 23.8 and 22.1 s, and 100 workers on 32 cores settled 200 million in 10.9 and 4.7 s.

A fault added at most 1.4 s at `69d87e4`, and 2.9 s at `a5b9074`, when the leader was killed at 4.3 s of 7. Before that, under a load of 32 to 55, a
worker killed at 0.5 s added 4.7 s to a run of 9, and a leader 4.5 s.

`first-version` with the naive plan took 70.5, 54.4 and 56.9 s at best, and shuffled 6,070 MB; its last output was not checked.

## Release 0.11.0 against 0.8.0

[The tables below](#method) have the method. It gave 0.79 of 0.8.0's time on a first run, and 0.82 later. The same method had given 0.80 and 0.78
for `af667a4b`, shortly before 0.10.0 (5.54 against 6.89 s, and 3.91 against 4.99 s). **So the work since then shows no gain on this job on one machine.**
The hard night went from 0.75 and 0.71 to 0.68 and 0.72, and a million events from 0.71 and 0.66 to 0.62 and 0.57. Those are two series on different machines of one kind, so small differences mean little.

The cluster's start had not been timed beside them before. It took 11.0, 10.9 and 10.7 s against 9.1, 9.7 and 9.5 s, which is as much as the first run gains. We did not profile it.

## The tables of release 0.4.0 and before

These were the manual's, on 8 cores of a Zen 3. Times are seconds, with CPU seconds in brackets.

### The main job: 200 million events, 11 GB

    SEED=65746 bench/peers.sh DIR

It needs Linux, micromamba and Maven. Reckon is `fcc6510`. Release 0.2.0 (`345c739`) ran before each round, with the next section's command.

| | Reckon | Polars | DuckDB | Spark with Comet | Reckon 0.2.0 |
|---|---|---|---|---|---|
| First run, round 1 | 6.20 (41) | 6.80 (35) | 6.84 (47) | 24.91 (162) | 8.20 (61) |
| round 2 | 5.93 (40) | 6.77 (36) | 6.36 (43) | 23.30 (150) | 7.06 (48) |
| round 3 | 6.19 (41) | 7.03 (37) | 7.31 (50) | 27.56 (175) | 6.51 (46) |
| **Median, and its ratio to Reckon's** | **6.2** | **6.8, 1.10 times** | **6.8, 1.11 times** | **24.9, 4.0 times** | **7.1, 1.14 times** |
| Second and third run, round 1 | 4.43 (29), 4.28 (28) | 7.11 (39), 6.93 (37) | 6.20 (43), 6.29 (44) | 17.81 (113), 17.52 (108) | 6.10 (41), 5.96 (39) |
| round 2 | 4.54 (30), 4.83 (32) | 6.92 (38), 6.58 (35) | 5.92 (41), 6.07 (42) | 15.52 (99), 14.94 (93) | 5.69 (38), 5.20 (34) |
| round 3 | 4.61 (30), 4.49 (28) | 6.99 (38), 6.95 (38) | 6.77 (47), 6.74 (47) | 17.01 (108), 15.07 (92) | 5.00 (33), 4.75 (32) |
| **Median, and its ratio to Reckon's** | **4.5** | **6.9, 1.54 times** | **6.2, 1.38 times** | **16.3, 3.6 times** | **5.4, 1.21 times** |

Reckon is the fastest in every round, **but it misses all our targets against these engines.** On later runs they are 2.5 times the speed of
Polars and of DuckDB, and 6 times Comet's. On a first run it is 1.5 times the best of them; there the lead is about the size
of the noise, and Polars needs less CPU.
On a Zen 5, an older commit's first run [lost to DuckDB's](#earlier-figures); we have not repeated that.

### CSV and Parquet, against release 0.2.0

    bin/reckon bench --events 2e8 --seed 94886 --dir DIR --workers 4 --slots 2 --cores 8 --runs 3 [--format csv]

The two took turns for three rounds, on another machine of the same kind. The CSV night is 36 GB.

| Night | Run | 0.2.0 | `53f6eec` | Medians |
|---|---|---|---|---|
| Parquet | First | 6.72, 6.66, 6.33 | 6.70, 6.09, 7.75 | 6.7 (45) and 6.7 (45) |
| | Second | 5.40, 5.56, 5.16 | 5.01, 4.67, 5.68 | |
| | Third | 5.59, 5.58, 5.00 | 4.79, 4.39, 5.30 | Of both: 5.5 (37) and 4.9 (32) |
| CSV | First | 11.31, 12.37, 12.35 | 9.56, 8.74, 9.89 | 12.4 (87) and 9.6 (65) |
| | Second | 9.52, 10.49, 10.36 | 7.38, 6.58, 7.13 | |
| | Third | 9.40, 9.93, 9.66 | 7.11, 6.13, 6.38 | Of both: 9.8 (69) and 6.8 (46) |

CSV takes 1.4 times as long as Parquet, within our target of twice, and 23 to 30% less than with 0.2.0. On Parquet, later runs take 11% less here and 17% less
in the table above. **On the first run a gain is not certain:** 12% above, and none here, where 0.2.0 won all Parquet runs of the third round.

### Older figures

These are **older**. They are of `8312f94`, before 0.2.0, with seed 30518 (`SEED=` for the scripts, `--seed` for `reckon bench`).
The main job then took 8.5 s first and 6.8 s later on their machine. **Side by side** marks up to four benchmarks at once, each on its own 8 cores, which
slows them by a changing amount.

#### Other nights

    ROUNDS=1 ENGINES='reckon comet' bench/peers.sh DIR hard
    ROUNDS=1 ENGINES='reckon spark' bench/peers.sh DIR csv

On the hard night the filter on `event_type` may not pass the first dedup. It took 1.2 times as long as the main job.
Each night has one round, so the ratios are rough.

| Night of 200 million | Engine | First run | Second | Third | Ratio to Reckon, first and later |
|---|---|---|---|---|---|
| Hard | Reckon | 9.8 (69) | 8.4 (58) | 8.1 (56) | |
| | Spark with Comet | 46.0 (301) | 36.8 (245) | 37.1 (240) | 4.7, 4.5 |
| CSV | Reckon | 13.3 (93) | 11.0 (76) | 11.6 (80) | |
| CSV, side by side | Reckon | 18.2 (129) | 16.1 (113) | 14.2 (99) | |
| | Spark, given the schema | 118.5 (825) | 103.5 (649) | 87.1 (586) | 6.5, 6.3 |

Spark's plan for the hard night broadcasts the billable keys; we tried no other. Without Comet it was
[slower](#earlier-figures). The CSV night was not timed with Comet.

#### Other sizes

    bin/reckon bench --events 1e6 --workers 4 --slots 2 --cores 8 --runs 5
    bin/reckon bench --events 1e9 --seed 30518 --dir DIR --workers 4 --slots 2 --cores 8 --runs 3 [--worker-memory 1g]

| Events | First run | Later runs |
|---|---|---|
| 1 million | 2.13 (9) | 1.37 (5), 1.25 (4), 1.24 (4), 1.23 (4) |
| 1 billion, 56 GB | 39.0 (288) | 36.7 (272), 34.3 (253) |
| 1 billion, 1 GB a worker | 46.1 (341) | 42.9 (311), 40.3 (292) |
| 1 billion on all 32 cores, with 8 workers of 4 slots and 4 GB | 15.9 | |

[The audit](sharded-check.md) found the last run right, and the reference's output too.

`explain` of the main job took 1.53, 1.27 and 1.31 s on a running cluster. Without one it plans in a new process, and took
2.07, 1.92 and 1.94 s.

#### Against the naive plan

    bin/reckon bench --events 2e8 --workers 4 --slots 2 --cores 8 --runs 2 --plan naive

| 200 million events | First run | Later runs | Rounds | Shuffled |
|---|---|---|---|---|
| The tag `first-version`, naive, side by side on another EPYC, seed 13952 | 91.9 (514) | 70.6 (381) | 15 | 6,083 MB |
| Naive, side by side | 52.4 (396) | 42.9 (320) | 15 | 5,912 to 5,920 MB |
| Default, medians of three rounds | 8.5 (57) | 6.8 (45) | 1 | 315 to 325 MB |

That is 10 to 11 times as fast as `first-version`, with a nineteenth of its bytes. The ratio is rough, since the machines differ and only
the default plan ran alone: against the best times that we have seen of `first-version`, 70.5 s first and 54.4 s later, it is 8 times.
The journal has the job with [each rule off](rules-off.md).

## Release 0.12.0

[The tables below](#against-release-080) have the figures of `cbbd4c69`: 0.74 of 0.8.0's time on a first run, and 0.77 later. We do not count that as a gain over 0.11.0, which did not run in these rounds.
The host grew busier after the first of them, and one release's runs differ by more than that step. The mends for outages of the store came after this commit, and were not timed.

**The planner had changed, so we looked for a regression.** `82ca0f41` (0.11.0) and then `cbbd4c69` each ran the other benchmarks once, on one machine, with three or four sets of 8 cores busy. Every result that was compared equalled DuckDB's.

| Median seconds | 0.11.0 | DuckDB beside it | 0.12.0 | DuckDB beside it |
|---|---|---|---|---|
| TPC-H, second pass | 15.8 | 13.3 | 14.6 | 11.3 |
| The twenty reports | 21.8 | 23.5 | 21.9 | 22.8 |
| Report 01 | 1.70 | 3.12 | 2.09 | 3.14 |
| `unnest/window` | 1.71 | 3.67 | 2.02 | 3.16 |
| `sample-blind/broadcast` | 2.63 | 2.52 | 2.94 | 2.41 |

The sums show none, though DuckDB's own time moved by 15%, which could hide one. The last three rows lost the most seconds, so the releases took turns on them for three more rounds, with a new cluster for each case.
**None was slower then:** 0.11.0 took 1.97, 2.54 and 3.18 s, and 0.12.0 took 1.93, 2.40 and 2.99. Nor was `hot-after-join/first_value` (3.06 and 3.00).
On those new clusters, `sample-blind/broadcast` took 1.16, 1.17 and 0.98 times its target, which it had met in the first series.

**Little memory.** The three cases ran side by side on workers of 400 MB, and all miss the target of three.

| Seconds | 2 GB | 400 MB | Ratio of medians |
|---|---|---|---|
| `dedup` | 5.10, 4.32, 4.05 | 18.6, 18.7, 18.0 | 4.3 |
| `join` | 6.79, 5.49, 6.52 | 24.9, 23.6, 20.8 | 3.6 |
| `number` | 8.00, 8.05, 7.87 | 39.5, 36.9, 30.6 | 4.6 |

**The many-night settlement** ran beside those, on nights of 40 million events with seed 58779, and every output equalled the reference. Our time limits cut it short, to four pairs with 42 nights of 300,000 events behind them,
where the target asks for 60 nights. The median is 1.20, and one pair misses 1.25. [The fuller series](sorted-claims.md#meeting-the-aim), on slightly earlier code, gave 1.17.

| Night | 43, the clusters' first run | 44 | 45 | 46 |
|---|---|---|---|---|
| Many nights, s | 3.70 | 2.16 | 1.82 | 1.90 |
| Main job, s | 3.05 | 1.82 | 1.53 | 1.39 |
| Ratio | 1.21 | 1.19 | 1.19 | 1.36 |

## The tables of releases 0.11.0 and 0.12.0

### Method

Unless another is named, the commit is `cbbd4c69` of release 0.12.0. Every engine is pinned to the same 8 of the 32 virtual cores of an otherwise idle AMD EPYC (Zen 3),
with the input in the page cache. Its host has other tenants, so trust the ratios more than the seconds.

- **Reckon** runs the SQL as written, on 3 coordinators and 4 workers of 2 slots and 2 GB. The time is that of
  `reckon run`, from the client's start until the tables are published. CPU seconds are those of all eight processes.
- **Polars 1.44.2**, **DuckDB 1.5.1** and **Spark 4.1.2 with Comet 1.2.0** run in one process, on a pipeline that we ported or tuned (`bench/peers`).
- The engines and release 0.8.0 (`9f94e8c0`) take turns for three rounds. Each round starts them afresh, and their start is not counted.
- Every output equalled that of the reference, which runs the pipeline as written in DuckDB.

Times are median seconds, with the range of all runs.

### Against release 0.8.0

bin/reckon bench --events 2e8 --seed 58779 --dir DIR --workers 4 --slots 2 --cores 8 --runs 3

The night of 200 million events is 11 GB of Parquet. On the hard night (`--hard`), the filter on `event_type` may not pass the first dedup.

| Night | Run | 0.8.0 | 0.12.0 | CPU seconds | Ratio | Target |
|---|---|---|---|---|---|---|
| 200 million | First | 7.11 (6.62 to 7.23) | 5.29 (4.84 to 5.65) | 46 and 37 | 0.74 | 0.6: **missed** |
| | Second and third | 4.95 (4.54 to 5.37) | 3.79 (3.47 to 4.11) | 31 and 26 | 0.77 | 0.5: **missed** |
| Hard | First | 10.08 (9.34 to 11.52) | 6.76 (6.19 to 7.86) | 69 and 47 | 0.67 | |
| | Second | 7.62 (7.40 to 9.13) | 5.58 (4.77 to 6.28) | 51 and 38 | 0.73 | |
| A million | First | 1.88 (1.75 to 1.89) | 1.16 (1.11 to 1.25) | 7.6 and 5.5 | 0.62 | |
| | Second to fourth | 1.44 (1.20 to 1.72) | 0.74 (0.63 to 0.79) | 4.7 and 2.8 | 0.51 | 0.4: **missed** |
| `cluster start` | | 9.53 (9.36 to 10.82) | 9.09 (8.21 to 9.87) | | 0.95 | |

With only 42 small nights behind it, the many-night settlement of 40 million events took 1.19 to 1.36 times as long as this job, where the target is 1.25.

### Against other engines

SEED=58779 bench/peers.sh DIR    # needs Linux, micromamba and Maven

These settled the same 200 million events.

| Engine | First run | Second and third | CPU seconds, first and later | Times Reckon's time, first and later |
|---|---|---|---|---|
| DuckDB | 6.76 (6.74 to 8.13) | 6.67 (6.34 to 7.60) | 45 and 45 | 1.28 and 1.76 |
| Polars | 6.58 (6.33 to 8.34) | 6.96 (6.52 to 7.76) | 35 and 37 | 1.24 and 1.84 |
| Spark with Comet | 25.4 (23.2 to 25.7) | 17.2 (16.3 to 23.6) | 165 and 108 | 4.8 and 4.5 |

The target for later runs, 2.5 times the speed of the best of them, is **missed**. Spark takes 9 s to start. DuckDB and Polars need no cluster,
so they finish a single night sooner than Reckon starts.

### Other forms of input

`bench/forms.py` timed 60 million events, or 30 million as CSV, with seed 55817 and commit `ebcf005c`. The releases took turns for three rounds, and
the first and last runs were checked. The four forms ran at once, each on 8 cores, so compare only within a row.

| Input | First run, 0.8.0 | 0.11.0 | Later runs, 0.8.0 | 0.11.0 |
|---|---|---|---|---|
| CSV | 6.98 | 5.38 | 4.01 | 3.00 |
| Parquet as pyarrow writes it | 5.98 | 4.36 | 3.49 | 2.64 |
| Parquet as Spark writes it | 5.20 | 3.85 | 3.39 | 2.33 |
| Parquet on MinIO | 11.09 | 7.67 | 5.39 | 4.16 |

The target, that none is slower, is met.

### Iceberg

python bench/iceberg.py DIR --events 2e8 --seed 71903 --rounds 25

One cluster of `6b89b58c` ran the job without its unique index in three ways, in random order, for 25 rounds. The time is from submit to visible, and the last run of each was checked.

| Run | Median | Mean difference within a round, and its standard error | Target |
|---|---|---|---|
| On plain files | 3.34 | | |
| On an Iceberg table of those files, without deletes | 3.31 | +0.085 ± 0.043 | 1.1 times: met |
| Served in a namespace | 3.17 | -0.070 ± 0.036 | Under 2% more: met |

The journal has older figures, such as a billion events and the naive plan, and the job with [each rule off](rules-off.md).
