# A renamed or misspelt index billed old rows again

- **Found by** an independent tester (a model).
- **How it showed.** It took a pipeline without numbers, or a new series in the same edit.
- **Cause.** Indexes were compared only among runs of one series. A test even asserted the second bill.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `DisguisedRepeatsTest.inAnotherSeriesAndUnderAnotherNameOfTheIndex`
