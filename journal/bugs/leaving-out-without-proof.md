Superseded by [billing once by declaration](../billed-once.md).

# Pipelines counted as leaving out their bills when they did not

**Found by** an independent tester (a model).

**How it showed.** A welcome fee in a `UNION ALL`, a discount or a credit switched the guard off. A filter on published customers got the next night refused.

**Cause.** Any filter on any value from a published table, on any branch, counted.

**Fix.** `LeavesOutBilled` proves it: one of a few forms on every way to the numbers, against a table that lists all that is numbered (`BilledTables`). Everything else is guarded
like any pipeline. That costs those that leave out by other forms: a late file now needs `--replaces`.

**Test.** `LeavingOutTest.andOneWithAWayToItsNumbersThatLeavesNothingOut`, `andOneThatLeavesOutOnlyWhatItHeldBack`, `aFilterOnAnotherPipelinesCustomersLeavesNothingOut`.
