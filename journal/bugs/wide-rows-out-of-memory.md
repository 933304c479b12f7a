# Wide rows failed a lookup, or the writing of a table, for memory

- **Found by** an independent tester (a model).
- **How it showed.** A lookup that added 40 KB of text to each row failed with "Java heap space". A plain copy of rows of 1 KB failed if the table had a UUID, a list or an integer sum.
- **Cause.** Both counted rows and not bytes. `HashJoin` copied the right side's values for a whole batch, or a left row for 8,192 matches. DuckDB, which writes the types that the Java writer lacks, gathered 122,880 rows for a row group.
- **Fix.** `RowSizes` tells what rows take once they share no dictionary. A join ends a batch at 4 MiB, and counts only if its widest rows could pass that. DuckDB ends a row group at an eighth of its memory; it takes that option only with `PRESERVE_ORDER false`, and has one thread.
- **Tests.** `LargeJoinsTest.longTextsComeInSmallBatches` and `wideRowsWithAUuidAreWrittenInSmallRowGroups`
