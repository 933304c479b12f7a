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

## The finer rules in 0.17.0

| Command | What it does |
|---|---|
| `index list [NAME]` | Shows each index with its columns and keys, and the runs that are skipped, excused, lacking or adopted with duplicates. With NAME it shows all runs. |
| `index adopt FILE` | Lists the runs that stop FILE because they lack claims in its indexes. It changes nothing. |
| The same, with `--run KEY` | Builds that run's claims from the indexed table, if it published one of that name, or from its recorded variables. KEY may be a pattern such as `'night-*'`, and `--run` can be repeated. |
| With `--run` and `--input DIR` | Computes the claims from the run's old input and `--set`, with `claimed` and `published/` as they stood then. The input, the variables and the published tables must come out as the run's. |
| With `--run` and `--from QUERY` | Takes each run's keys from its published tables, as in `--from 'SELECT DISTINCT day FROM lines'`. |
| With `--run` and `--skip` | Leaves those runs without claims, so their rows may be billed again. It also lets FILE share a series with their pipeline. A run that has another index is skipped only by a pattern. |
| `index start NAME` | Lets an index begin without claims, though its name is in use inside or outside a project. |
| `index forget NAME` | Deletes the claims of `--run KEY`, of the runs `--before KEY`, or `--all`. Those keys can then be billed again. A correction counts as the run that it corrects. The command is refused while a run is using the index. |

`--index NAME` limits the command to one index, which `--from` needs if FILE has several. Adopting a run again replaces its adopted claims. Claims that a run made itself are
replaced only if they are lost or forgotten, and then by as many keys. An old input cannot be used if FILE picks its rows at random.
If the record of the input or a run that it read is lost, no table is left to compare, or earlier runs' claims were adopted or forgotten, the adoption may need `--unverified`. Releases before 0.3.0 recorded only the number of files.
Where no record tells which Iceberg snapshot or which correction a night read, and its keys could depend on that, name it in a copy of the SQL. The refusal says how.
Those before 0.14.0 did not keep the microseconds of `now()`, so keys that depend on them are refused.

Workers build the claims in a run with a key `adopt-…`. It is retired at its end, unless it finds keys that standing runs
billed twice, which its table `adopted_duplicates` lists. No wildcard under `published/` finds it, and you can retire it.

An adoption is for the table that the index is on. If the index moves to another table before a run has published it on that one, Reckon asks for the adoption again.

The same holds for every later run without claims, such as a night from which the index was taken out. Preview a night with `--dry-run`, which stops nothing.
A report that reads only `published/` stops no pipeline that reads none, unless they share a series.

- Once this pipeline has had a night with its index, a pattern covers later runs too, unless it matches one of this pipeline's own keys. A run that has another index is skipped only by a pattern.
- A skip never holds for a submission whose own key matches it, unless one of the index's nights has had such a key.
- A skip holds for the pipeline that it was given for. If that gains another table name or series of the skipped run, Reckon asks again.
