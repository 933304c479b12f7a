# Runs share rounds, and a run is judged without the history of others

An independent tester (a model) gave 200 tenants one small run each, all at once, day after day. Release 0.15.0 published about 400 a minute. Its one judging thread took
2.4 s for day 1 and 12.9 s for day 9. Each command waited for its own round, and the leader planned four runs at a time.

## One entry for many commands

[Running ahead](ledger-logs-decisions.md) was rejected, since one lost entry would void all after it. So the commands that arrive during a round share the next one. They are
judged in order on one copy of the book, and their changes form one decision, which counts for all or for none. Each has its own verdict.

Each command with changes still takes a number of its own, and the decision says how many it has taken. With one number, two runs that were admitted in one millisecond would have had one id.

A command that throws, cannot be stored or is large must fail alone. Storing and reading back each command's changes would double that cost for all. So a round that fails, or exceeds
one entry, is halved until the culprit is alone. Empty commands, which every read of a run sends, share entries too. Two tests had used hundreds of them to fill the log, and now append such entries directly.

## History

The tester's reading was that `Gaps.before` visits every other run. That was one cause of four.

| Cause | Now |
|---|---|
| The book carried its answers forward only for the run that was admitted last. In a burst runs commit in any order, so almost every commit rebuilt all indexes, at runs times indexes. | A run is added at any place, or moves on to a later state, and the answers are kept. |
| The book's map was quick to copy only while its latest 64 entries changed. A burst has 200. | Persistent maps from PCollections, in place of our own `LayeredMap` |
| `Gaps.before`, an index's history and the runs of a series were filters over all runs. | They start from the index's own entries, or from the distinct *looks* of runs: their tables, series and indexes. |
| While any run was committed and not visible, each plan built the visible runs and their indexes anew. | The book keeps the visible runs too. |

An index from each name to its runs was weighed against the looks. A run can draw from thousands of series, which would be millions of entries after some years. With looks, a judgement
visits each other tenant once, and not its nights. A tenant whose series has the day in its name has a look for each day, though. A correction, a void or an amendment still rebuilds its project's
answers once, and a pipeline that reads `published/` still matches its paths against all runs of its project.

`LongHistoryBookTest` compares every answer, after each of 2,000 random changes, with that of a book which works it out anew.

## Figures

All are measured, once, on four shared cores: three for the coordinators and one for a worker. The machine's load fell from 200 to 45 meanwhile, so trust the processor times. Each day has 200 runs
outside projects, and all 6,001 had the right rows and numbers.

| Day | Judging thread, s | Leader, s | Its binders, s | Runs a minute |
|---|---|---|---|---|
| 1 | 2.6 | 70 | 43 | 232 |
| 2 | 2.5 | 48 | 18 | 388 |
| 9 | 2.4 | 33 | 14 | 528 |
| 20 | 2.6 | 27 | 13 | 723 |
| 29 | 2.1 | 24 | 10 | 890 |
| 30 | 1.7 | 19 | 9 | 1,063 |

Judging no longer grows: its worst day took 2.9 s. The rest falls because the JVMs compile and the load fell, which could hide a small growth. The old release was not run again beside this,
and the changes were not timed one by one.

**The target of 1,200 runs a minute is missed.** I had guessed that rounds and history were the limit, but judging takes about a tenth of the leader's time at most. A run costs 95 to 130 ms in the leader
and 45 to 65 ms in a binder, late in the series. By arithmetic, 1,200 a minute on two cores allows 100 ms for both and for the followers. In a profile of day 3 the leader's 43 s went to compiling (8), threads that live for one
request, mostly planning (about 11), the API (4), the warehouse (3), judging (2.4) and the scheduler (2). No method stood out.

So planning more runs at once gains nothing on few cores, and starts more binders that must each compile. The leader now plans one for each core, at least four, and at most one for each 512 MiB of its heap, which makes eight.
That has not been timed on a larger machine.

## A second look, with projects

`bench/tenants` gives each tenant a project, a token and the same SQL. We sampled the processor time of the leader and a binder for 20 s. The profile was flat again, with these parts that did no useful work:

| Cause | Now |
|---|---|
| Every command that found the leader free got a round, also the empty ones by which tokens are checked. | `Pacing` spaces rounds by 40 ms, but only while over 32 commands a second come and the last round was shared. |
| A round copied the book twice, with its 2,048 tickets and all tokens, projects and series. | Those are shared persistent maps. |
| Each receipt had all tenants' series, and each judgement merged all waiting receipts. | [Only its project's](limits-of-projects.md), and a judgement asks for one series. |
| Each of 200 waiting submissions woke 20 times a second to see whether it was cancelled. | Less often the longer it waits, down to twice a second. |
| Three threads of upkeep visited all projects at each change. | Ten times a second at most |
| Each publication copied the ids of all runs of the term, twice. | Persistent maps. This came after the figures below. |

Processor time of the leader's threads in 12 s of a burst, in which about 80 runs were published both times. The machine's load was 90 to 140, which makes every figure about twice that of a quiet one.
Each is one run, the first on day 4 and the second on day 6, and the changes were not timed one by one.

| Seconds | Before | After |
|---|---|---|
| The API's threads | 1.38 | 0.51 |
| Judging | 0.76 | 0.50 |
| The warehouse | 1.22 | 0.95 |
| Compiling | 2.77 | 1.98 |
| The leader in all | 15.3 | 11.6 |
| Its binders | 5.4 | 4.7 |
| Leader and binders for one run, on days 4, 5 and 6, in ms | 227, 239, 235; again 246, 201, 213 | 197, 205, 170 |

Binders then got two more changes. They remember syntax trees, and look at their own memory only after they have used 20 ms of the processor, since those looks were a seventh of their time.
With all of it, one series of 30 days gave the following. All 6,000 runs had the right rows and numbers. Other work shared the six cores, and the machine's load went from about 100 to 330 after day 17.

| Day | 1 | 5 | 10 | 12 | 14 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| Runs a minute | 474 | 691 | 854 | 1,146 | 1,136 | 701 | 607 | 758 |
| Leader and binders for one run, ms | 177 | 127 | 112 | 85 | 85 | 94 | 111 | 106 |

**That does not reach 1,200.** Day 30 costs 0.6 times day 1, but day 1 pays for compiling. It costs 1.25 times the best day, and this series cannot tell history from the rising load.

A cache of bindings was weighed and not built. DuckDB folds a run's variables into its plan, and they differ each day, so it would hardly ever hit.
One entry of the logbook for the numbers of many runs would save about 3% by the profile. It would matter more on S3, where a publication is three requests in a row.
