# On S3, a nested column of a large Parquet file was called damaged

**Found by** an independent tester (a model). Every run failed with `TProtocolException: Invalid data`.

**Cause.** DuckDB gets a sparse copy with only the task's row groups, and a filter on row numbers was to keep it from the others. Tasks
run without filter pushdown, so it read the holes. The tests' DuckDB had pushdown on.

**Fix.** The copy's footer lists only its own row groups (`Excerpt`), so no filter is needed. A sample that would copy over 256 MiB
is left empty, so that input cannot fill the leader's disk.

**Test.** `BucketInputTest.aNestedColumnIsReadFromAnyRowGroups`, now without pushdown.
