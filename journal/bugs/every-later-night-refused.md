Superseded by [billing once by declaration](../billed-once.md).

# Every later night was refused

**Found by** an independent tester (a model).

**How it showed.** After a new column, an edit of a large night's SQL, a wider type under `max(day)`, a variable added as advised, or one run of monthly fees in the series,
each night was refused against the last one before the change. `--again` passed one night.

**Cause.** Sets of customers or prices were compared, which are the same every night. A run that only read the customers was taken for the same night. Nothing remembered
an `--again`.

**Fix.** Only ids and times are compared as single columns. Pipelines with other variables and another largest source do not meet. A doubt is dropped where a run that stands
already resembles the rival as closely.

**Test.** `DoubtsTest.aVariableThatIsAddedAsAdvisedNeedsAgainOnce`, `monthlyFeesAndNightsShareASeriesAndTheirCustomers`, `WeeksTest`.
