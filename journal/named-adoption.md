# Only an operator says which runs are a pipeline's own

## The problem

Release 0.9.0 adopted earlier runs while it admitted a pipeline's first run with an index. It chose them by series and table names, in
three places that each guessed differently. Testers showed about twenty ways in which that billed a night twice or never, all in
plain use and with exit 0. Each earlier patch of the guess had moved the failure to another edit of the pipeline.

## The options

| Option | Verdict |
|---|---|
| Widen the guess to any common table | It adopts previews and other pipelines, whose keys are then never billed. |
| Keep the guess, and make the adoption part of its run's commit | That mends the refused first try, and none of the wrong guesses. |
| Refuse a new index until every standing run is named | It is exact, but each new pipeline would have to skip all runs of the cluster. |
| Let likeness refuse, and let only `index adopt --run` decide | Chosen. A wrong likeness costs one command, and no bill. |

Only the last was built.

## What follows from it

- `Gaps` is the one place that knows likeness. One table name or series is enough at an index's first use.
- Afterwards that would let any report with a table `invoices` stop the night. So a later run must be able to pass for a night of the pipeline.
- The first version asked for a skip after every run of a neighbour that shared an index. Now a skip also holds for later runs of that
  kind, unless that kind was ever adopted, or is the pipeline itself without the index.
- A run that stood beside the index before the upgrade stops nothing, so running pipelines need no step. It is listed as excused.
- "First use" first meant that no look-alike had declared the index. A pipeline could then join its neighbour's index without its old
  nights. Now an earlier run with the index must have shared as much with the run as the pipeline does.
- Tests of two pipelines found that a forgotten adoption counted as settled before any run had the index, and that two pipelines
  which had skipped each other still refused the second one's first night. Both are mended.
- `EditedPipelinesTest` edits two pipelines over 2,000 nights, with refusals, adoptions, `forget`, `void` and a rebuilt ledger. It drives
  the ledger alone, with keys of days. `SeasonsTest` drives a real cluster, and edits no names.
- An adoption from old input computes the published tables again and compares them. Numbers and random values are left out, and a
  DOUBLE is compared as a FLOAT, because its last digits depend on the release.

## What it costs

Adding an index takes a command. A new pipeline that shares a table name with another takes one too. An adoption from old input
computes every table, once for each index. Stored format 6 gains three fields: the mark of the leader's own runs, the count of old
duplicates, and `--drop-keys`.

## What it cannot see

An edit that renames the index, every table and every series at once makes a new pipeline. A run that declares no index and draws no
number from a guarded series is not guarded itself, though it can stop the next night that has the index.
