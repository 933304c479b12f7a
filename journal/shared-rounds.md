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

## Warm-up or history

On a quiet machine 0.17.0 published 388 runs a minute on day 1 and 1,713 on day 30. We guessed at the JVMs' warm-up, but in one series the age of the processes and the length of the history grow together.
So `bench/tenants` got two phases that part them: `newcomers` and `restart`. It also reads the time of the compilers' threads.

Three clusters of `3d4b9403` ran side by side on a virtual AMD EPYC, each on six cores of its own, with other measurements on the rest. All 19,400 runs had the right rows and numbers.
The cost is the processor time of the three coordinators and their binders, which share two cores.

| Processes | Tenants | Runs a minute | Cost of a run, ms | Of that, the coordinators' compilers |
|---|---|---|---|---|
| New | Day 1 | 379, 420, 435 | 314, 283, 273 | 72, 71, 68 |
| | Day 2 | 792, 775, 773 | 151, 154, 154 | 28, 32, 31 |
| | Day 10 | 1,391, 1,376, 1,346 | 85, 87, 87 | 16, 12, 15 |
| | Day 20 | 1,827, 1,859, 1,933 | 64, 61, 60 | 9, 6, 8 |
| Warm | Day 30 | 1,963, 2,252, 2,214 | 59, 50, 52 | 8, 4, 4 |
| Warm | Day 1 of 200 newcomers, in the first and third cluster | 1,472, 1,690 | 79, 70 | 10, 11 |
| New | A day after 6,000 and 6,200 runs, in the second and third | 374, 441 | 322, 273 | 91, 76 |

**It is warm-up.** A first day on warm processes meets the target, and a long history on new processes is as slow as none. Rate times cost comes to 1.9 to 2.0 cores in every row, so the coordinators' two cores are the limit, and 1,200 a minute needs a cost of 100 ms.
The clusters stayed above 1,200 from days 9, 9 and 8, which is after 1,400 to 1,600 runs. **Before that the target is missed, also after all coordinators have restarted.** A follower that takes over was not timed.
The compilers are only a quarter of day 1. The rest of the difference is in the working threads, and we take it for code that is not optimised yet; we did not profile it.

Day 30 costs 0.19 times day 1, which says little. At equal warmth it costs 0.75 and 0.74 times the newcomers' first day, though their ledger held the others' history too.
On new processes, a day with that history costs 1.14 and 1.00 times day 1. **The first of those is over the aim of 1.1.** Two thirds of its excess is in the followers, and its next day cost 0.84 times day 2.

The tester's own script, without projects, ran once beside them: 373 a minute on day 1, over 1,200 from day 11, 1,738 on day 24 and 1,323 on day 30. We do not know why its last two days were slower.
Its judging thread took 1.7 s on day 1, and 0.5 to 0.8 s on each day from day 8. Its `trickle` gave 0.34 s at 99%, and a night of 61 s for 58 s alone. All rows were right.

### Other flags do not help day 1

Each is one run on a machine under a load of about 100.

| The coordinators' flags | Day 1: runs a minute, cost, compilers | Day 2 |
|---|---|---|
| As they are | 443, 238, 52 | 593, 190, 32 |
| Only the quick compiler | 368, 241, 10 | 651, 151, 4 |
| Less inlining and later optimising, as in workers | 450, 242, 20 | 692, 171, 10 |

What the compilers save on day 1, the other threads spend. Day 2 may gain, but we did not time the warm rate with these flags, so nothing was changed.
A longer rehearsal would only move the cost: the first eight days take 100 processor seconds or more beyond warm ones, which every start of a cluster would pay.

### The queue of connections

With the JDK's backlog, the 52nd client of a server that accepts nobody cannot connect, and `ApiServerTest` now fails on that. It does not reproduce the reset that we saw.
None of the five cold bursts of `bench/tenants` above had one, where two of six clusters had before.
