# A first index that came with a new series adopted nothing

- **Found by** an independent tester (a model).
- **How it showed.** The old night was billed again under the new year's series.
- **Cause.** A pipeline that named a series was never matched by its tables.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `IndexRulesTest.oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex`
