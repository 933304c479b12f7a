# The last bits of an ordered sum of a constant followed the worker's memory

**Found by** an independent tester (a model), in the fix for one large group. No release had it.

**How it showed.** `sum(0.1::DOUBLE ORDER BY name)` over 1.5 million rows gave 150000.00000000023 on a small worker, and DuckDB's 150000.00000424325 on a large one.

**Cause.** Over sorted rows the call has no order, and DuckDB then multiplies a constant by each batch's count.

**Fix.** Such a call is not made that way, so it fails for memory, as in 0.6.0. To put the constant into a column first is left to try.

**Test.** `LargeGroupsTest.butAConstantIsNotSummedInBatches`, written with the fix; the tester's script failed before it.
