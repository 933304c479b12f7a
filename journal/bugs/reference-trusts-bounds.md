# The reference lost rows that bounds seemed to rule out

An independent tester (a model) found it. A NaN passed `WHERE NOT isnan(x)`, and a `date_sub` over a leap day lost a row, so an audit called a sound night wrong.

**Cause.** DuckDB folds a formula, and skips a row group, if the formula has one value at both bounds. A file's bounds leave NaN out, and `date_sub` is not monotone.

**Fix.** Statistics are off for all SQL that runs as it was written, so also for a statement that runs whole. That was not enough: a scan still skipped rows by a filter that was pushed into it, in files and in the reference's own tables.
Without `filter_pushdown`, formulas would meet rows that a run never gives them. `OFFSET 0` stops the filter but scans on one thread, and a sample of 100% loses the order. So every file and table is read through `TRY(COLUMNS(*))`, of which DuckDB knows no bounds.

**Cost.** The reference skips no row group.

**Test.** `ReferenceRunTest.noRowIsSkippedForTheBoundsOfAFileOrATable`.
