# One CUBE filled the leader's heap

**Found by** a developer (a model), with twelve short statements that grow as they are bound.

**How it showed.** A CUBE of fifteen columns took the leader past 2.5 GB in 7 s.

**Cause.** Each grouping set is planned as an aggregation of its own.

**Fix.** More than 1,024 sets in one GROUP BY are refused by name. At that limit the leader takes 0.9 GB. We first chose 4,096, which still took it past 2.5 GB.

**Test.** `LongChainsTest.aCubeOfTooManyColumnsIsRefused`

## Five more forms

Five more of the twelve grew inside DuckDB, where no limit reaches. We ended the leader at 2.5 GB or after 25 s.

| Form | Leader's memory |
|---|---|
| 26 nested `SELECT *, *`, or the same with `COLUMNS(*)` | 1.3 and 2.4 GB after 25 s |
| 26 nested list comprehensions | 2.5 GB after 4 s |
| A constant text of 4 GB, or a constant list of 900 million | 2.5 GB after 9 and 2 s |

Counting these too would have been the third round of special cases. Pipelines are now [bound in a process](../binding-in-a-process.md) with limits.
The tests are `BindersTest` and `NodeLimitsTest.aPipelineThatSwellsIsRefusedAndLeavesNoProcess`.
