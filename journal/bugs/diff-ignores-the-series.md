# `diff` did not see that numbers came from another series

**Found by** an independent tester (a model), as a lead.

**How it showed.** An edit moved an invoice from the series `NOTE-DE` to `NOTE-AT`. No column held the series' name, and `diff` said "has the same rows".

**Cause.** `diff` leaves out drawn numbers, and nothing else told of their series.

**Fix.** It compares the count of numbers that each run drew from each series, which the ledger has for runs of all releases and for trials.
Someone who compares two pipelines with different series on purpose names the drawn columns with `--ignore`.

**Option.** Putting the series' expression into the column's formula would have called `'NOTE-' || 'DE'` a change, and missed a change that comes from the data.

**Test.** `DifferencesTest.numbersFromAnotherSeriesDifferUnlessTheirColumnIsNamed`, in both directions.

**A lead beside it** was that `audit check` passes a run beside whose files somebody has put another. That is no bug: a run is the files of its manifest, for `published/` and the catalog too. The audit's page now says so.
