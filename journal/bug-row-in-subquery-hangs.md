# `(a, b) IN (subquery)` hung on many NULLs

- **Found by** the random pipelines.
- **How it showed.** Under `OR` or `NOT`, or in a select list, 1 million against 125,000 rows passed a deadline of 60 s if a fifth had a NULL.
- **Cause.** DuckDB 2.0 compares each row that has a NULL with all rows of the other side.
- **Fix.** `RowMarks` writes one hash join for each pattern of NULLs on the right.
- **Cost.** With n columns there are 2^n joins, and the right side is held up to 2^n times. Five or more columns, and correlated subqueries, run as before.
- **Test.** `LargeGroupsTest.rowsWithNullsAreNotComparedInPairs`
