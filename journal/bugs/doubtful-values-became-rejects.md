# Sound rows with a doubtful spelling became rejects

**Found by** an independent tester (a model), in 2 of 500 generated nights.

**How it showed.** With `store_rejects`, a small depot's weights `8.663` and `12.500` beside tabs were left out, and the night was published without them.

**Cause.** The doubt is about the file, but was raised as a misfit of each row. The same held for a column of dates such as `01/04/2027` without a day above 12.

**Fix.** Both fail the run and name the option, as they do without `store_rejects`. Each value is judged by itself.

**Tests.** `CsvDoubtsTest.aValueWithTwoMeaningsIsNoReject` and the two below it.

**Cost.** One stray `01/05/2027` among ISO dates stops the night, until `dateformat` says that it is a bad row.
