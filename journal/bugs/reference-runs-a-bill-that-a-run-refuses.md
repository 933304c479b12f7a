# The reference agreed with an old night's wrong cent

**Found by** an independent tester (a model), before the release.

**How it showed.** A bill with `printf('%.2f', gross - gross / 1.2)` is refused by `run`, but `reference` computed it in DOUBLEs. The changelog has old nights checked with `reference`, which would have repeated their wrong cents.

**Cause.** The reference judged every pipeline as a report.

**Fix.** It takes a pipeline for a bill if it has an index or calls `next_number`, and both ask `Use.isRefused`.

**Cost.** None.

**Test.** `ReferenceRunTest.aBillThatUsesAQuotientWithoutItsFractionIsRefusedAsInARun`.
