# Spark read the served arrays of 0.2.0 in the wrong rows

**Found by** an independent tester (a model).

**How it showed.** A `BIGINT[2]` column with NULLs was right in `published/`, and shifted in Spark.

**Cause.** For a NULL array DuckDB writes as many level entries as for a full one. The schema is that of any list, and the catalog judged only types.

**Fix.** `ListLevels` reads the levels of lists in files without an outline, which are those of 0.9.0 and earlier. `OldArrays` refuses the table and names the run.

**Test.** `NamespacesTest.nullArraysAreRefusedAndNullListsAreServed`.

**Options.** Refusing all old lists would refuse sound nights. A verdict in the stored history would miss namespaces that exist already. So each leader looks once, which costs one reading of the list columns of old nights.

**A wrong guess.** The first version took the levels from the type. DuckDB marks some fields as required, so only the schema tells.
