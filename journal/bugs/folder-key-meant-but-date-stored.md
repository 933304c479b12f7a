# A filter on a folder's day met the stored date, and some contradictions passed

Superseded by [input-declared-or-equal](../input-declared-or-equal.md): key and column must be equal.

**Found by** an independent tester (a model), in 0.7.0.

| It showed as | Cause | Fix |
|---|---|---|
| Under `day=04` with a stored `day` of 20270104, `WHERE day = 4` published nothing. With files that lacked the column, `day >= 5` billed the 4th | A key passed as a part of a date whatever the pipeline meant | It does not if the pipeline compares that column with 1 to 31, or if some files have the column from their folder (`MeantKeys`) |
| A stored 8 passed under `depot=7` as a `DOUBLE` or `DECIMAL(38,0)`, and 20270105 under `day=2027-01-04` | `KeyedColumn` compared neither floats, wide numbers, nor a key that does not convert | It compares them |
| Any date as text passed under `day=02` and `day=20` | The key was taken for the start of the year | A key of two digits is no start of a date |

The first version went by the column's name, and so refused a calendar's `day`. It also refused the whole date as a `DOUBLE`. An independent tester (a model) found both before a release.

**Rejected.** Refusing every whole date under `day=04`, as 0.6.0 did: that layout is ordinary.

**What stays.** A pipeline that only joins or groups by such a column, gets the stored date, as the manual says.

**Cost.** A `DOUBLE` under folders that round it needs `hive_partitioning = false` now.

**Tests.** `FoldersTest.aWholeDateIsRefusedWhereItsFoldersDayIsMeant`, and six more cases in that class.
