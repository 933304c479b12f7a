# A join on ranges compared all pairs of rows

- **Found by** an independent tester (a model).
- **How it showed.** 300,000 rows joined with 500,000 on `BETWEEN`, without an equality, missed a deadline of 25 s. So did `LEFT JOIN` and `NOT EXISTS`.
- **Cause.** A task's inputs told DuckDB nothing of their size, so it took them for tiny and chose a nested loop.
- **Fix.** From 2,000 right rows, a join without keys says how many it has, and DuckDB sorts both sides. That holds the left rows too, so they go in runs that fit. An `EXISTS` that is used as a value gets its marks from a semi join. A short table of bands keeps the nested loop, which streams.
- **Wrong guess.** That the size alone would do for all kinds. With 3 million left rows a full join and an `EXISTS` in a select list still missed 45 s.
- **Tests.** `LargeJoinsTest.aJoinOnRangesDoesNotCompareAllPairs` and `anExistsOnRangesDoesNotCompareAllPairs`. Random pipelines also ran with the sort forced for every such join.
