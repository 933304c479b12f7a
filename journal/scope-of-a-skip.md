# What a skip covers

## The problem

[Named adoption](named-adoption.md) let likeness refuse an index's first use. Afterwards it guessed again, so that a neighbour with a
table `invoices` would not stop every night. Testers found three second bills in those guesses, and each patch added a case.

## The options

| Option | Verdict |
|---|---|
| Also refuse a run whose names are a subset of the pipeline's | It misses an edit that drops the index and adds a table. |
| Refuse on any common name, and let a skip cover later runs with the same names | A return to the old file is then billed twice, if its earlier nights were skipped. |
| Let the newcomer's skip hold both ways | A night under a misspelt index is such a newcomer. |
| Ask for every run | It is exact, but two nightly pipelines would stop each other every night. |
| Refuse on any common name, and pass later runs only on a declaration | Chosen, and the only one that was built. |

There are two declarations. A skip by pattern covers later keys that match, unless it also matches a run that declares the index.
And two indexes are neighbours once each has skipped a run of the other, or one has by such a pattern, until some run has claims in both.

A skip stores its pipeline's tables, series and indexes. It holds for a later pipeline unless that is closer to the skipped run: it shares
another name with it, or has lost all that set the two apart. Demanding equal names would ask again at each new year's series. We first
wanted to store only the turn of the skip, but then whoever ran next would have owned it.

Pipelines that an earlier release let run side by side go on: a kind of run that the pipeline has passed without any command still passes,
if it has a name of its own, and none of that kind was adopted. So does a run of 0.9.0 to 0.11.0 that has a name of its own. We had missed that until a real cluster of 0.9.0
was upgraded, and its settlement was refused for another pipeline's last run.

## What it costs

A new pipeline that skips an older one's runs by their keys, and not by a pattern, has that one refused until it has skipped too.
A neighbour without an index needs a pattern. The ledger's skips gain a field.

## What cannot be seen

Take two regions with equal tables and equal series, or none, which differ only in their index's name. If South takes North's index, its SQL
is North's. Its submission under a new key is then, byte for byte, one that North could send with new rows, and North's operator has said that
South's runs billed something else. Whatever refuses the one refuses the other, so no rule can tell them apart.

## Checks

| Check | Code | Result |
|---|---|---|
| The testers' 26 scripts on billing, 13 of them ported to named adoption | 1bacbc11, before two rounds of mends | All hold. |
| `EditedPipelinesTest`, on the ledger alone: 2,200 nights of two pipelines, with edits, switched indexes, refusals, adoptions, skips, `forget`, `void` and a rebuilt ledger | 26edc99c | No day is billed twice or left unbilled, unless a command named its run. |
| Real clusters of 0.4.0, 0.8.0 and 0.9.0 with three pipelines each, upgraded by the changelog's steps for indexes | 26edc99c | Old rows are refused, and the next nights publish. |
| The same 26 scripts | 26edc99c | The first 20 hold. Time ran out before the others. |
| The same 26 scripts | 92d3f726 | All hold. |
| Real clusters of 0.4.0, 0.8.0 and 0.9.0 with five pipelines each, which cover every row of the changelog's table for indexes | 92d3f726 | Old rows are refused, and the next nights publish. Those of 0.9.0 need no step. |
| `EditedPipelinesTest` with 600 seeds: 30,000 nights, half of them with separate indexes. The suite runs 84 seeds. | 39afc4bb | No day is billed twice or left unbilled, unless a command named its run. |
