# Checks of exact cents, time and column names in 0.16.0

A tester (a model) who wrote none of these fixes tried some 140 queries, each as planned and in the reference, against values worked out by hand.
One pipeline also ran on a cluster of two workers against Python's fractions: as planned, with `--plan naive`, and without each rule.

## What held

Rounded formulas in `WHERE`, joins, `HAVING`, `QUALIFY`, windows, `PIVOT`, `DISTINCT ON`, `UNION`, checks and table macros. The repeated hour of
Berlin in macros, lambdas, windows, subqueries, `unnest`, `ROLLUP` and an ASOF join.

## What was mended

| Found | Cause | Rule now |
|---|---|---|
| `round(if(a / b <= 3 ^ 2, 1, 2))` took the wrong branch, and so did `< 2 << 2`. The exact rewrite had brought this in. | It compared with 3, and left `^ 2` to its own zero. | A comparison is rewritten only if no operator follows its side. |
| In a rounding, `2.1 / 0.3` was neither `BETWEEN 1 AND 7` nor `IN (7)`, though it was `<= 7`. | Only signs of comparison were read. | Both become the comparisons that they stand for. |
| Aggregates over nested intervals from a cast text or a macro's arguments were merged. | Constants were looked for in the text. | The plan decides. |
| A macro's `concat_ws` without an alias was renamed. | Its rewrite called no function of Reckon's. | It calls one, and is refused like the others. |

## What was tried and dropped

Every other formula within a rounding became the DOUBLE nearest to its fraction. That mended `BETWEEN`, `IN`, `CASE x WHEN` and `round(max(a - a / b), 2)`
at once. But `a / b = q` must hold where `q` is a view's `a / b`, and the nearest DOUBLE is not always the one that the view computed. So a comparison is exact
on both sides or on neither, and `ExactCentsTest` now has that case. The same argument speaks against treating comparisons outside a rounding so.

## What stays

- `CASE a / b WHEN`, `//` of DECIMALs, a cast of a list, and a formula whose text also stands for FLOATs in the same statement are computed in DOUBLEs. `ExactCentsTest` expects these to fail.
- So are a key of `GROUP BY`, a quotient inside an aggregate, `printf`, and a comparison outside a rounding. The manual says so.
- Whether `reckon reference` trusts Parquet bounds in an unknown order was not tried.

## The second reading

| Change to a test | Verdict |
|---|---|
| Seven patterns in `oracle/differences.txt` | Each follows from the rule for DOUBLEs, and is bound to its inputs. Four accept any new value, so only `ExactCentsTest` judges that rule's values. |
| `OffsetChangesTest`: a day added into a repeated hour, a series of days, `date_sub('day')` | Sound. Each is computed by `java.time` from a stated definition. |
| The same test: a day before Apia's skipped day | It records DuckDB's choice, and is no independent value. The date does not exist, so neither choice is wrong. |
| `middle(1)` left the accepted queries of `AsReleasedTest` | It is refused on purpose now, and the refusal is asserted. `FROM middle(1) t(m)` was sound and is refused too, which the upgrade step covers. |
