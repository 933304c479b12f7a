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
