# A refused run left its index in force

- **Found by** an independent tester (a model).
- **How it showed.** Both the unchanged and the mended pipeline were refused from then on.
- **Cause.** Admission recorded its adoptions before the run was judged, and forgotten entries still fixed the index.
- **Fix.** No submission adopts. An index that no run has declared is free again once its claims are forgotten.
- **Test.** `AdoptedNightsTest.aRefusedTryLeavesNothingBehind`
