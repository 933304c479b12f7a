# A night that drew no number was billed again

- **Found by** an independent tester (a model).
- **How it showed.** A night without a credit note was neither adopted nor named.
- **Cause.** Runs were matched by the series that they drew from, and not by those that their SQL named.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `IndexRulesTest.oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex`
