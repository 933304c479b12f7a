# A ROLLUP merged two aliases of one column

An independent tester (a model) left it as a lead. `SELECT id AS a, id AS b ... GROUP BY ROLLUP (a, b)` showed `b` in the subtotals of `a`,
unlike DuckDB 1.5.1.

**Cause.** `GroupingKeys` made one key of all that bind to the same formula.

**Fix.** Equal keys stay apart if each is a selected column of its own, since DuckDB then loses neither.

**Test.** `MendsTest`.
