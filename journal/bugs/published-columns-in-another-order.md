# Published columns came in another night's order

**Found by** an independent tester (a model).

**How it showed.** After nights with the orders A, B and A, a `UNION ALL` over `published/` swapped net and tax.

**Cause.** The columns came from the newest run of each schema, sorted by their own paths, so the second night led.

**Fix.** Those examples are ordered by the first path that has their schema, which the ledger knows without opening a run.

**Test.** `ColumnOrderTest.publishedColumnsKeepTheFirstNightsOrderAfterAnEditIsTakenBack`.
