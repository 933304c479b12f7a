# A night that had lost more than its index was billed again

- **Found by** an independent tester (a model).
- **How it showed.** One edit dropped the index, the series and a table. After it was taken back, that night's rows were billed again with exit 0.
- **Cause.** Once an index was in use, a run had to pass for a whole night of the pipeline to refuse it. That was a guess again.
- **Fix.** Any common table name or series refuses, until an operator has named the run. See [the scope of a skip](../scope-of-a-skip.md).
- **Test.** `AdoptedNightsTest.aNightWithoutItsIndexItsSeriesAndATableStopsTheNext`, `IndexRulesTest.oneCommonTableNamesANightBetween` and `EditedPipelinesTest`
- **Wrong guesses.** We meant to keep the rule that a skip covers later runs with the same names. But a return to the old file, whose nights were skipped, is such a run.
