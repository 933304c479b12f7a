# A full join on a range over wide rows aborted every worker

- **Found by** an independent tester (a model) of the fix for joins on ranges.
- **How it showed.** The worker ended with `terminate called after throwing an instance of 'duckdb::OutOfMemoryException'`, and the retry ended the next. It took 5,000 rows of 4 KB on workers of 380m with two slots. An inner join on three keys and a range failed for heap, or ran for minutes, on such rows.
- **Cause of the abort.** A debugger showed the throw in `duckdb_unsafe_vector_assign_string_element_len`. A vector's strings count against DuckDB's limit, and that function has no `catch`, so the exception met a Java frame. Any query could end so, if its memory ran out just as texts went in. `duckdb_list_vector_reserve` and `duckdb_list_vector_set_size` have no `catch` either.
- **Cause of the shortage.** DuckDB handles 2,048 rows at once and cannot spill them. For pairs of such rows that is 16 MiB, of the 21 MiB that a slot had.
- **Fix.** `VectorRoom` makes room through the second C API, which returns its errors, so the task fails for memory and the process lives. Rows enter DuckDB a megabyte at a time. In `FittingJoin`, DuckDB gets only the columns that it compares and answers with row numbers; Java copies the rest. A full join notes the right rows that matched, and so needs no anti join. An inner join with over 256 right rows for a key tests its condition there too, before any pair is copied.
- **Cost.** Both sides of a join in DuckDB now pass through the heap, and the right side is hashed again for each run of left rows. A full join of 400,000 by 900,000 rows on a range takes 28 s on a busy machine and a worker of 380m, where it took 33 s; with 1 GiB it took 8 s before. Each chunk of the right side still meets all left rows.
- **Tests.** `DatabaseTest.anInputThatDoesNotFitFailsTheQueryAndNotTheProcess` and `LargeJoinsTest.aJoinOnRangesTakesWideRows`. Both ended the JVM before.

The first guess, that the anti join's right side carried too many columns, named only what set it off.
