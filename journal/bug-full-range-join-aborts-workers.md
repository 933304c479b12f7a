# A full join on a range over wide rows aborts every worker (open)

- **Found by** an independent tester (a model) of the fix for joins on ranges.
- **How it showed.** The worker ends with `terminate called after throwing an instance of 'duckdb::OutOfMemoryException'`, and the retry ends the next. It repeated four times on two workers of 380m with two slots, where 0.4.0 publishes in 1 s, and also at 1g and 2g with wider rows. Inner, left, right, semi and anti joins publish.
- **Cause.** Not confirmed. `SqlJoin.runBothWays` (1752e2c) adds a sorted anti join whose right side carries all of the left's columns, and 2,048 such rows take 8 MiB.
- **Fix.** None yet. Try giving that side only its keys, or undo the commit.
- **Test.** None yet.

```sql
-- a.parquet, with zstd and row groups of 2,048:
SELECT i AS id, i * 2 AS lo, i * 2 + 1 AS hi, repeat(md5(i::VARCHAR), 120) AS w FROM range(5000) t(i);

CREATE TABLE t AS SELECT a.id, b.id AS other, md5(concat(a.w, b.w)) AS w
FROM 'a.parquet' a FULL JOIN 'a.parquet' b ON a.id BETWEEN b.lo AND b.hi;
```
