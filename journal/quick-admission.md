# Admission and the client, off the critical path

## The problem

A night of a million events took 1.7 s through `reckon run`, of which 0.45 s were the client and 0.85 s admission. On 132 machines admission took
0.7 to 1.4 s. An [earlier round](admission.md) had found the profile flat, and stopped. It is flat, but most of it was work that need not be done, or not in a row.

All figures are from 8 virtual cores of a machine with a load of 15 to 110 on 32, where the same code took up to 1.7 times as long from one minute to the next.
So single changes are given in CPU milliseconds of the planning thread, from a profile of five runs of the settlement job on 902 files.

## What each change gave

| Change | Before | After |
|---|---|---|
| The queries that ask DuckDB for a statement's plan or syntax tree are prepared once. Alone, a tree took 2.2 ms and takes 0.6; a plan took 2.7 and takes 1.0. | 122 | 82 |
| No regular expression is compiled for each node of a plan | 19 | 0 |
| Both syntax trees of each statement are made while the sources are surveyed | 46 | hidden |
| Sources are surveyed side by side, and footers are grouped by the bytes of their schema, outside a lock. Wall time of pinning: | 170 to 220 | 80 |
| A sample is loaded, and its fields are hashed, while the pipeline is bound | 34 + 27 | hidden |
| Keys are counted in arrays, and answers are kept by their SQL and not by column ids | 26 | 12 |
| `Column` and `Type` hash by hand. A record's own methods are trees of method handles, which the quick compiler hardly improves. | 25 | under 3 |
| The search for copies splits a name into words once, without patterns | 32 | 5 |

## The result

On a quiet machine, 8 cores, four workers of two slots, three clusters of `9f94e8c0` and of `63c17c18` in turn. The later build has other work of this release too. The first two lines are
`reckon bench --events 1e6 --seed 90419 --runs 5`, with checked output; the others are from clusters of their own, whose output was not checked. Median, and the range:

| Seconds | 0.8.0 | Now |
|---|---|---|
| A million events through `reckon run`, first run | 2.28 (2.27 to 2.39) | 1.64 (1.41 to 1.70) |
| Later runs | 1.37 (1.27 to 2.04) | 1.02 (0.88 to 1.22) |
| Admission, first run | 0.85 (0.76 to 0.87) | 0.73 (0.66 to 0.77) |
| Admission, second and third | 0.64 (0.60 to 0.75) | 0.44 (0.39 to 0.51) |
| Counting one small file through `reckon run` | 0.49 (0.40 to 0.61) | 0.28 (0.25 to 0.30) |
| 4 million events in 900 CSV files, first run | 4.10 (3.62 to 4.18) | 3.43 (3.22 to 3.98) |
| Of it, admission | 1.37 (1.26 to 1.48) | **1.76** (1.61 to 2.02) |
| `cluster start` | 10.8 (8.8 to 12.0) | 10.6 (9.4 to 11.2) |

**The aims are missed:** the small night takes 0.74 of the time and not 0.4, and admission is above 0.3 s. A later run is now 0.17 s of client, 0.44 of admission and 0.4 of tasks and commit.
Admission is 0.09 of pinning, 0.15 of binding, 0.15 of planning and 0.05 of encoding and the ledger. Two fifths of binding and a fifth of planning are DuckDB queries, mostly their parsing.
A first run gains least, since [cold workers now survey the files](many-files.md#who-reads). Nothing was measured on many machines.

## What was not built

| Option | Why |
|---|---|
| Start the scan before the later stages are planned | The scan's filter, columns and routing come from the whole rewrite. Only the 40 ms of cutting stages follow it, and the plan would need a second round in the ledger. |
| Bind on the first file's columns while the rest are surveyed | Samples follow the survey too, and take about as long as binding. So by the laps it would gain 20 ms over parsing ahead. It is used only to [leave out folders](many-files.md). |
| Keep bound statements between runs | It does nothing for a first run, and a real night has another `day`. It would mostly speed up a benchmark that repeats one day. |
| Give the scheduler the plan without decoding it again | 18 ms, or 43 with 4,096 files. The first leader would then run other objects than its successor. |

## The client

Its 0.44 s were 0.08 for the JVM, 0.07 for opening 101 jars, 0.16 for the options' library and 0.1 for the JSON mapper. Seconds beyond the run's own, the median of seven:

| | Wall | CPU |
|---|---|---|
| 0.9.0 | 0.39 | 0.91 |
| Without the cache's method profiles | 0.43 | 0.90 |
| The options' library first on the class path, with fewer converters | 0.41 | 0.87 |
| A cache without linked classes, which can hold that library's old class files | 0.43 | 1.03 |
| Its class files rewritten to version 52, so that the linked cache holds them | 0.35 | 0.68 |
| **The usual forms of `run` read by hand, JSON by the streaming parser, and 22 jars** | 0.15 to 0.2 | 0.28 |

The last line is from other minutes. A program that only makes one request took 0.15 s with all jars and 0.09 with the few, because the JDK opens every jar to look for
URL handlers. One `equals` of a record took 33 ms to link. The price is two small classes that repeat what a library does. Both hand anything unusual to
that library, and their tests compare them with it.

## Idle threads

An idle cluster of three coordinators and four workers took 0.2 of a core on the loaded machine: 0.08 for Raft's heartbeats, 0.06 for the workers' heartbeats and the scheduler's
ticks, and 0.02 for watching the ledger. The first two set how soon a lost leader or worker is noticed. We left them, since 2% of eight cores is not worth a slower failover.
