# The fixed cost of a run

## The problem

After [admission was made quick](quick-admission.md), a later night of a million events took 1.06 s through `reckon run`: 0.17 of client, 0.5 of admission, 0.35 of tasks and 0.04 of commit.
A timeline of every thread's samples showed that one thread of the leader worked for 0.4 s of that while seven cores waited. With 29,700 files, admission took 3.4 s.

## What each change gave

Milliseconds of CPU on the run's path, from profiles of the settlement job on a heavily loaded machine. "Beside" means that another thread now does the work.
A figure with a star is what the profile showed before the change, which was not profiled again by itself.

| Change | 902 files | 29,700 files |
|---|---|---|
| The pipeline is bound on the first file's columns while the others are surveyed, and bound again if they differ. Wall time of the wait: | 48 to 10; in a first run 245 to 19 | |
| Syntax trees are made beside the binder, by up to three threads | 42 | |
| So is the proof that written SQL binds again. If it fails, the pipeline is bound a second time and waits for each proof. | 27 with one index of ids, 52 with three | |
| An index's own statements skip the guards against users' mistakes | Three indexes added 250 to binding, and add 60 to 70.  | |
| The plan is decoded while the ledger logs it | 18 | 230* |
| Records are built by reflection. Jackson made a new method handle for each, which was a third of all decoding, of messages too. | | 90* of those 230 |
| Copies are looked for beside the planner | 9 | 319, of which 22 to 48 are still waited for |
| Folders are listed and checked by eight threads, and three patterns are tried only on names that could match | | 1,170* |
| The sorted map of all files is not built again for each question, such as each look at the progress | | 570* |
| A reader's options are read in a borrowed database | 35 to 16, for `columns = {...}` | |
| Workers open no database for samples after a survey of Parquet, which no longer needs one | 150* on each worker, in a first run | |
| The client reads fractions with the JDK, since the parser's fast way takes long to link, and looks for URL handlers on a second thread | 30* and 20* | |

## The result

`reckon bench --events 1e6 --seed 81931 --runs 5` on 8 cores of a quiet machine, with four workers of two slots and checked output. Three clusters of `9f94e8c0` and of `8ba501a5` ran in turn.
The later build has other work of this release too, above all its samples in Java. Median, and the range:

| Seconds through `reckon run` | 0.8.0 | Now | Ratio |
|---|---|---|---|
| First run | 2.15 (1.79 to 2.44) | 1.10 (1.10 to 1.26) | 0.51 |
| Later runs | 1.31 (1.22 to 1.68) | 0.74 (0.67 to 0.84) | 0.57 |

**The aim of 0.4 is missed.**

With 29,700 small files, on 8 reserved cores of a loaded machine, one cluster each and output not compared:

| Seconds, runs 1 to 3 | 0.10.0 | Now |
|---|---|---|
| Admission | 4.7, 3.5, 3.4 | 2.9, 2.0, 1.7 |
| `reckon run` | 8.4, 6.0, 5.7 | 6.7, 4.4, 4.0 |

## Options that lost

| Option | Why |
|---|---|
| Lower thresholds of the compiler in all nodes (0.15) | The first run took 6.6 s for 1.9, and the sixth gained nothing. |
| Ask the sample about likely filters on another thread | It was written, and dropped before a commit: samples in Java made the questions cheap. |
| A second thread that asks DuckDB for each statement's plan ahead | Not built. It would hide about 70 ms, but each plan depends on the tables and macros before it, so two catalogs would have to be kept equal. |
| A longer rehearsal of the planner | Admission falls from 0.75 to 0.38 s over six runs, as code is compiled. That work would only move into the cluster's start. |

## Wrong guesses

- We expected binding beside the survey to gain 120 ms. It gained about 45, since parsing ahead had filled half of the wait already. In a first run it gained nothing by itself: the cold survey takes the cores from the binder.
- Pipelines of one statement have nothing to parse ahead. The binding of the 22 TPC-H queries took 1.5 s for 1.1, in minutes in which planning was also a fifth slower. The side threads probably cost them a few milliseconds each.

## What is left

On reserved cores of the loaded machine, a later small night took 0.81 s: about 0.15 s of client, 0.18 of binding, 0.15 of planning, 0.05 of encoding and the ledger, and 0.3 of tasks and commit.
Half of the client is the JVM's start. Of binding, 65 ms are DuckDB's plans and stand-in tables. The planner's profile is flat, and its largest method has a tenth.
The tasks mostly open 900 files. Input on the workers' own disks is still surveyed before it is bound.
