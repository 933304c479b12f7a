# `compare` called different outputs equal

An independent tester (a model) found it in 0.9.0. Another program's outputs differed by a folder's key, a file `b.PARQUET`, a table in one
file, or a cent of a decimal with 50 digits.

**Cause.** It read `**/*.parquet` with DuckDB, which passes over the rest and reads such a decimal as a DOUBLE.

**Fix.** Each of these is now reported as a difference that cannot be compared. Files that start with `_` or a dot stay ignored.

**Test.** `ReferenceRunTest.theComparisonCallsNothingEqualThatItWouldPassOver`.
