# What billing once cannot mend

Each of these was tried on a local cluster of 0.13.0, or of 0.12.0 where nothing has changed.

## `settlement.sql` across days

Monday delivers shipments 1 and 4. Tuesday's files deliver 4 again, deliver 6, and bring Monday's delivery of 5 late.
The example must run unchanged in stock DuckDB, and publish what that computes from the night's files.

| Attempt | Result |
|---|---|
| Stock DuckDB on Tuesday's files | It bills 4 and 6. |
| Add an index on the freight's shipments | Tuesday ends with exit 2 for shipment 4, and 6 is not billed either. |
| Also leave out `claimed` shipments | Tuesday bills 6 alone, but stock DuckDB fails, since it has no `claimed`. |

Tuesday's files are the same whether Monday billed 4 or not. So no SQL over them alone is right in both cases, and a run that equals it can only
bill 4 or publish nothing. A second delivery is an ordinary event, so the index would stop ordinary nights with no way on but the same second bill.
We kept the example. The same argument holds for shipment 5. `many-nights.sql` is the fix, at the price of needing `reckon reference`.

## A replaced run keeps its files

A glob over `tue*` counted the night's line twice after its correction. We moved the old folder out of the warehouse, and the glob counted it once.
But `output tue` and the credit note then failed. Those could follow the ledger to a new place. Paths that `run` has printed and Iceberg snapshots that
readers have pinned cannot, and they are promised to last until `retire`. A glob matches those very paths, so it finds the files for as long as that promise holds.
Publishing and moving are also two renames, between which a glob sees both nights or neither. `retire` is the operator's way to give the promise up.

## A pipeline with neither numbers nor an index

The same file under a new key is published again. A report that is run again on purpose sends the same request, so a rule that refuses one
refuses the other. And a comparison of inputs misses the same rows in a new export, which is why [the guessing was deleted](billed-once.md).

## No bugs

- A join after numbering repeats a number on several rows, as the SQL says. Invoice lines need that.
- A retired night can be replaced, which releases its claims. Its tables cannot be read for a credit, since `retire` deleted them, and the refusal says so.
- A run whose claims are forgotten is replaced by unrelated keys without `--again`. Nothing is left to compare, as for a run without an index, and the operator has named it in both commands.

## What no rule can prevent in 0.17.0, and why

| The limit | Why it stays | What protects you |
|---|---|---|
| A pipeline with neither numbers nor an index publishes the same file again under a new key. | A report that is run again sends the same request. | Declare an index. Numbers alone also refuse the second key. |
| A key can change from run to run if `now()` chooses its row, as in `WHERE n = second(now())`. | The same SQL is sound over a table of months. | Index an id of the input. |
| A pipeline that takes the index of its twin, which has equal tables and series, is known only by its run's key. | Under a key that no skipped pattern matches, the twin could have sent the same request. | Give each pipeline's keys their own prefix, and adopt its nights when you change its index. |
| `settlement.sql` bills a shipment again on a later day, and passes over late events. | Its SQL settles one day alone. | Bill with [`many-nights.sql`](../examples/settlement/many-nights.sql). |
| A file that is cut short, stale or damaged can be a valid file. So can a folder to which a job is still appending beside an old `_SUCCESS`. | Without a checksum it equals a sound file with other rows. | List what was sent with `--expect`. |
| A subtotal without a label, such as `,,6` between records, is a record. | A record may lack its texts. | A unique index on the id fails the run. |
| A pipeline that does not bill guesses the columns of undeclared CSV. A first record of words is a header, and `1.1` and `1.10` are one number. | The file has two meanings. | Declare the columns, as a pipeline that bills must. |
| In a pipeline that does not bill, undeclared CSV flags and dates with short years are text. So `12/31/26` sorts after `01/14/27`, and `paid = 'true'` misses `yes`. | A report that copies the column, or asks for `'yes'`, means the text, and has the same file. | Declare the types, as a pipeline that bills must. |
| Further arithmetic on a quotient that has become a column can be a cent off. So can its comparison outside a rounding, and `printf`. | Such a quotient is a DOUBLE. | Round in the `SELECT` that divides. |
| A replacement is not made stale by a later run that itself builds on the replaced one, as when a roll-up takes in a night that has read that roll-up. | Each repair would outdate the other for ever, and a carried balance looks the same. | Give such a roll-up a new key, without `--replaces`. |
| Numbers can repeat if the ledger and the warehouse are both restored, and the client has lost its notes. | No witness of the later nights is left. | Keep the client's data folder, or give `--last-seen`. |
| A store that forgets acknowledged writes loses published runs, as MinIO can without `MINIO_FS_OSYNC=on`. | It had the only copy. | Make the store sync, and keep backups. The run is called `missing`, and no number repeats. |
| A run that is given up after it may have been seen leaves a gap in its series. | A read leaves no trace, so its numbers could repeat. | `status` names the numbers. |
| Damage that a file of release 0.1.0 had before its upgrade is not seen. | That release stored no checksums. | Compare those files with a backup before you upgrade. |
| A glob over the warehouse has a replaced night beside its correction. | Credit notes and pinned snapshots need those files. | Read `published/`, or the Iceberg catalog. |
| A join of served Iceberg tables can see half a night. | The two loads of one query look like two queries. | Pin the namespace. |
| In pyiceberg, `x != 5` returns the nights from before `x` was added, and `d < 50000.00` fails on an older `DECIMAL(4,2)`. | It does so on any Iceberg table. | Add `x IS NOT NULL`, or filter after the scan. |
