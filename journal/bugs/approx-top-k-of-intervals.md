# `approx_top_k` counted equal intervals apart

An independent tester (a model) found it in 0.9.0. It named two hours, in four rows, before a day that six rows spelled in two ways.

**Cause.** DuckDB compares the fields there, and no mend covered the function.

**Fix.** It is refused with the advice to use `epoch`, as `list_distinct` is.

**Test.** `OrderAndIdentityTest.whereDuckDbAloneWouldBeWrongItIsNotAsked`.
