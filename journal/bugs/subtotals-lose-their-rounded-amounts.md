# The subtotals of a ROLLUP lost their rounded amounts

**Found by** an independent tester (a model). Release 0.15.0 had these rows right.

**How it showed.** With `GROUP BY ROLLUP (percent / 100, percent)`, each subtotal's `round(sum(net) * rate, 2)` was NULL. With `ROLLUP (ceil(month / 3), month)` a subtotal lost its quarter. `reference` had the same rows.

**Cause.** The text edit took the formula apart down to its columns, so the key `percent / 100` was no longer in it. The result bound because `percent` was a key too, but that one is NULL in a subtotal.

**Fix.** DuckDB binds the statement as it is written, and [fractions are added to that plan](../fractions-in-the-plan.md). A key stays a key, and has its fraction beside it.

**Cost.** None beyond that of the decision.

**Test.** The `ROLLUP` in `TwinsTest.aBillIsExact`, and that among the links of `FractionChainsTest`.
