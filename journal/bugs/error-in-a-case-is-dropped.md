# An `error` in a CASE without another result was dropped

- **Found by** an independent tester (a model).
- **How it showed.** `x * CASE WHEN x < 0 THEN error('negative') END` was NULL, and the night was published.
- **Cause.** Such a CASE has the type NULL, as `error` has, so DuckDB folds the call around it. The refusal followed only arguments.
- **Fix.** `ErrorFormulas` also follows the results of `CASE`, `if` and `coalesce`, a subquery, and a column's alias within the statement.
- **Wrong at first.** The tester's script still failed, since DuckDB folds `coalesce(NULL, 0)` on to 0. Every folded formula is searched now.
- **What lost.** Counting the calls in the text and in the plan would refuse an unused CTE or a constant condition.
- **Test.** `ChecksTest.anErrorThatDuckDbDropsIsRefused`
