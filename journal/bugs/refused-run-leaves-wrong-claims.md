# A refused run left wrong claims

- **Found by** an independent tester (a model).
- **How it showed.** The first try indexed the wrong table. The corrected pipeline then billed the old night again.
- **Cause.** Admission recorded its adoptions before the run was judged, and nothing took them back.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `AdoptedNightsTest.aRefusedTryLeavesNothingBehind`
