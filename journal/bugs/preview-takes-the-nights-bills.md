# A preview was adopted, and the real night billed nothing

- **Found by** an independent tester (a model).
- **How it showed.** The night ended with exit 0 and no invoice.
- **Cause.** Every admission adopted look-alikes, and a computed series matched any other.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `AdoptedNightsTest.aPreviewGetsNoClaims`
