# A renamed JSON key was billed as nothing

**Found by** an independent tester (a model).

**How it showed.** One depot wrote `amount_eur` for `amount`. Its shipments were claimed and invoiced without an amount, so the mended file could not be billed later either.

**Cause.** Every absent key was NULL, and a file was refused only if its start had no declared key at all.

**Fix.** In a pipeline that bills, a record that lacks a key of a column which is read is a bad row, at any depth. `optional_keys` or `union_by_name` allows it.
Whether a pipeline bills is known only after binding, so the required keys are then written into the source's layouts. Stored rows are named by the layout, so a report's lenient rows never stand in for a bill's.
With `store_rejects` all declared keys are required, also when a run is rebuilt. Otherwise an adoption, which reads fewer columns, would claim rows that the night had rejected.

**Cost.** A bill over Spark's JSON, which leaves NULLs out, is refused until it has one of the options. A night of an earlier release with `store_rejects` and absent keys needs the option too when it is adopted. Plans store one more field. The check is one pass over each required column's spans, and was not timed.

**Test.** `JsonScanTest.aPipelineThatBillsTakesNoAbsentKeyForNull`, `DepotsTest.aBillRefusesARenamedKeyAndAnEmptyUpload`
