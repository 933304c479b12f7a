# Wide rows could not be delivered to a lake

- **Found by** an independent tester (a model).
- **How it showed.** 600,000 rows of 130 columns ran DuckDB out of memory. This is still open for a lake's table that is partitioned.
- **Cause.** `PARTITION_BY` holds half a million rows before it writes any, in 1 GiB.
- **Fix.** A table without partitions is written without it. Letting DuckDB spill was tried first, and had not ended after eight minutes. Its threshold is a setting, and those are locked; writing slices of the rows is yet to be tried.
- **Test.** `LakeTargetTest.wideRowsNeedNotFitInMemory`, whose partitioned half is expected to fail.
