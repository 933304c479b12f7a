# A pipeline's pattern of keys is its name

## The problem

South took the index of North, which had skipped `south-*`, and billed its old night again under the key `south-2`. [The scope of a skip](scope-of-a-skip.md)
had argued that no rule can see this, since the request is one that North could send. That proof overlooked the run's key, which North's operator had declared to be South's.

Meanwhile a later run had four ways to be excused: a pattern, mutual skips that made two indexes neighbours, a change that both pipelines had made together, and a kind of run that
an earlier release had let pass. They took 378 lines in `GapJudge` and `Gaps`, and bred [one](bugs/old-guess-excuses-new-nights.md) [second bill](bugs/lost-adoption-beside-a-new-table.md)
after [another](bugs/pattern-of-adopted-nights-excuses-one.md). The search for neighbours also compared every index with every other, at each admission.

## The rule

Only a pattern excuses later runs, and it is compared with its recorded scope. It never holds for a submission whose own key matches it, unless a night of the index
that is like the skipped run has had such a key. A run that has another index can be skipped only by a pattern, or the twin would have no name.

| Option | Verdict |
|---|---|
| A declared name for each pipeline | Not built. It needs a stored format, and has no safe default, since files get renamed and shared. |
| Exempt a pattern only if it matches the index's very first night | Rejected on paper. A pipeline that skipped its past by `night-*`, began under `fix-1` and has run as `night-…` ever since would stop at the upgrade. |
| Void the old skips by exact key | Rejected on paper. A single pipeline that once renamed its index would stop. The command refuses new ones instead. |
| Delete every comparison with earlier nights | Rejected on paper. Closeness is not transitive: a pipeline that renamed a table in two steps would be asked again for runs that it skipped long ago. So a run that a night has passed stays passed, but excuses no later one. |
| Advise `*KEY` for a run that needs a pattern | Written and taken out. It is a skip by key in disguise, and lets the twin through. |

A skip that the operator gives after the pattern counts, so that a refusal under the rule always has a way on.

## What it costs

These are the refusals in the lives that `NeighboursTest` had before the rule, each of which takes the printed command.

| Life | Before | Now |
|---|---|---|
| A daily preview | 1 | 1 |
| The night gets a table that its preview had first | 1 | 2 |
| Two regions of one template, through three common edits | 1 | 4 |
| Three pipelines that join in turn, with series of their own, and all get one new table | 2 | 9 |

At first a pattern also counted before the index's first night. That reopened the second bill of [an earlier entry](bugs/advised-skip-stops-the-next-night.md), and [was taken back](checks-of-bills-in-0.16.0.md).
A twin is still not seen if its key does not match the pattern, if it was skipped by key before this release, or if it comes before the index's first night.

## A series for each night

With the day in its series' name, each night was a first run, and no index was ever demanded. An earlier run that drew numbers under a common table name now counts too.
Counting only computed series would have spared many tests their `--again`, but a script that writes the day into the SQL gives a constant one.
