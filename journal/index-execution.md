# An index is ordinary SQL, and an adoption is an ordinary run

## The problem

`CREATE UNIQUE INDEX` has to store a run's keys and compare them with those of all standing runs. That must be exact,
spread over the workers, survive every fault that a run survives, and add no consensus round. The settlement claims only
its day, and must not get slower for it.

## Executing an index

The binder restates the statement as three others: a hidden output of the keys, a view that counts each key, and one check.
Earlier claims are a `published/` source. The planner, scheduler and kernel have no new operator, and the reference run
executes the same text.

- **One check, not five.** With a check for each kind of violation, the message would depend on which task failed first.
  NULL, repeated, claimed and dropped keys are therefore rows of one union, with a count for each kind and an
  `ORDER BY ... LIMIT 10`. Both are computed in part where the rows are. A resent night of 20 million keys was refused in 3.9 s
  with the exact count.
- **Which run has a key.** A `filename` column would put a long text on every old key, and a column in the files would need
  the run's id before the ledger has given it one. So each folder is named `id=NUMBER`, and the scan gets that as a hive
  partition. Only the ten keys that are shown are translated into run keys.
- **The folder's number is a hash of the staged files' names.** The ledger and the publisher can each compute it, the ledger
  keeps no list of files, and a run that is made again writes another folder instead of racing an old leader for one.
- **The publisher links the files, or has the store copy them.** Workers could write to `.reckon/claims/` directly and
  save the copy on S3. But then confirming files and collecting those of lost attempts would each need a second place. Not built.
- **`claimed` before the first run.** Its types follow from the indexed table, which reads `claimed`. We expected to bind
  twice. A bare `NULL` for each declared name is enough, since it goes with any type; anti joins, `NOT IN`, `NOT EXISTS`,
  `EXCEPT` and `max` are tested.
- **`INTERVAL` and `TIMETZ` are refused as keys.** They are published as text, and `1 day` equals `24 hours`. A stored
  canonical form would be a format to keep for ever, for keys that `epoch_us` turns into integers.

A table that reads no file is computed by the binder, if it has at most 32 keys and only operators that leave no choice.
Its keys go into the ledger as text, with instants in UTC. Anything else, a failing cast included, is left to the workers,
so the short cut never decides an outcome that they would not. `explain` of the settlement is the same line for line with
and without its index, but for the section that names the index.

## What an id index costs

A night has a million `BIGINT` keys in one file, and is summed into 1,000 numbered invoices. Two workers had two slots and
1 GB each. The machine's 32 cores were shared, at a load of 35 to 61, and the JVMs grew warmer as the nights went on, so
compare within a row. The four pipelines ran in turn. Each cell is the range of three consecutive nights, as seconds from
submission to publication, with task seconds in brackets. All runs waited for one round.

| Earlier nights | No index | Rising ids | Random 63-bit ids | Rising ids, and an anti join with `claimed` |
|---|---|---|---|---|
| 1 to 3 | 0.24–0.37 (0.12–0.15) | 0.53–0.78 (0.64–0.94) | 0.55–0.72 (0.42–0.62) | 0.63–0.85 (0.75–0.84) |
| 10 to 12 | 0.21–0.41 (0.12–0.22) | 0.65–0.85 (0.60–0.80) | 0.75–0.92 (0.87–0.99) | 1.4–2.1 (3.6–4.4) |
| 30 to 32 | 0.14–0.18 (0.09–0.10) | 0.40–0.47 (0.40–0.41) | 0.65–0.75 (1.2–1.4) | 3.0–3.1 (8.7–9.4) |
| Bytes a key | | 0.005 | 8.0 | 0.9 |

The rising ids had no gaps, which flatters their size; the anti join's shuffle spoils their order.

The check holds tonight's keys in memory and streams the history past them, at about 30 ns for each random old key.
We had assumed that `claimed` would cost one more such probe. It costs about 280 ns for each old key, because an anti join
holds its right side, which is the whole history. The first thing to try is to reduce that side by a semi join with the left.
The second is a sorted layout, in which most old blocks are never read. [That was built](sorted-claims.md).

Admission reads the list and the footers of every standing run. With 400 small nights it took 0.8 to 0.9 s, at a load above 100.

## Adopting earlier runs

Claims can come from a published table, a query, or a run's old input. The options, of which only the last was built:

| Where they are computed | Why not |
|---|---|
| In the client, as `reference` does | It would need the warehouse and the input, and HTTP would need an upload. |
| In the leader | One night can have a billion keys, and the leader has little memory. |
| In the first run that declares the index | A refusal of that run would lose the work, and `index adopt` would need a second way. |
| In a run of its own | It shows in `status`, and each costs a plan. |

So the leader writes a pipeline with one table for each earlier run, submits it under a key `adopt-…`, links its files into the
claims, records the adoption and retires it. The same run lists the keys that were already billed twice, and is kept if there are any.

Adopting 400 nights of 100 keys took 68 s, at a load of about 150. Roughly two thirds of that went on binding each night by
itself, to learn which have the columns. The leader had been killed during a first attempt, and the client's one command still
ended with all 400 adopted and its night published. The first attempt's run stayed behind, published but unused;
the next leader [now retires it](claims-under-faults.md).

Three mistakes were caught by reading the code, and not by a test:

- Hashing file names gave every adoption the same folder, since published files are all called `part-00000.parquet`.
- The adopting run read `published/`, so `retire` would have asked for `--forget` on every adopted night.
- `adopt --run --from` could have put a wrong query's keys in place of a run's own. It now leaves those alone while they are whole.

An old input is refused if the pipeline reads `published/`. The history now includes the run itself, so an anti join would
find nothing to claim and the night would look protected. For the same reason `claimed` is empty there, which can only
claim too much.
