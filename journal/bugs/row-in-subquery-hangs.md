# `(a, b) IN (subquery)` hung on many NULLs

- **Found by** the random pipelines.
- **How it showed.** Under `OR` or `NOT`, or in a select list, 1 million against 125,000 rows passed a deadline of 60 s if a fifth had a NULL.
- **Cause.** DuckDB 2.0 compares each row that has a NULL with all rows of the other side.
- **Fix.** `RowMarks` groups the rows of each side by where their NULLs are, and joins each pair of groups by hash on the other columns.
- **What lost.** Release 0.5.0 wrote that as SQL, with a join for every pattern that could occur. Those are 2^n, so it stopped at four columns. In Java only the patterns that do occur cost anything.
- **Cost.** The right side is hashed once for each pattern on the left.
- **Lists and structs** were left out at first, and a reviewer (a model) measured 39 s against 1.2 s. `KeyTable` could hash them all along, and a NULL inside
  one is a value, as there. Only a row within the row, as in `(a, (b, c))`, stays with DuckDB: hashing it changed 127 answers of the test,
  since DuckDB takes an inner NULL for unknown only if an outer field is NULL too.
- **Test.** `LargeGroupsTest.rowsWithNullsAreNotComparedInPairs`
