# The last bits of an ordered sum of a constant followed the worker's memory

**Found by** an independent tester (a model), in the fix for one large group. No release had it.

**How it showed.** `sum(0.1::DOUBLE ORDER BY name)` over 1.5 million rows gave 150000.00000000023 on a small worker, and DuckDB's 150000.00000424325 on a large one.

**Cause.** Over sorted rows the call has no order, and DuckDB then multiplies a constant by each batch's count.

**Fix.** The constant is put into a column before the sort. 0.7.0 left such a call to DuckDB instead, where a large group failed for memory.

**Test.** `LargeGroupsTest.aConstantIsNotSummedInBatches`, which fails for memory on 0.7.0.
