# The reference read other input than a run

**Found by** an independent tester (a model). It swapped the values of a depot with another order of columns, billed a hidden file and
had no `reject_errors`, so `compare` called right runs wrong.

**Cause.** Paths and options went to DuckDB as they were.

**Fix.** The command pins and checks its input as admission does. DuckDB reads the pinned Parquet files itself if it finds the same
columns and types in them. Of all others, CSV included, it gets a copy that our readers make. If that meets a bad value, it is made
again with only the columns and simple filters of the run's scan.

**Cost.** The command no longer judges our CSV reader, and needs room for the copy under `--out`. The project's own tests still use
`ReferenceRun` with DuckDB's readers.

**Test.** `FileCasesTest.theReferenceGivesTheSame`, which runs over all cases with `-Dcases='.*'`.
