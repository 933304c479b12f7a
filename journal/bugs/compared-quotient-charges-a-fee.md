# A comparison of quotients charged a fee that was not due

**Found by** independent testers (models).

**How it showed.** `used / included <= 7` was false for a customer who had used exactly seven times the included 0.30.
Within a rounding `<>` was exact, but `total / quantity IS DISTINCT FROM list_price` was not, so lines at their list price paid a whole fee.

**Cause.** Comparisons were exact only inside a rounding, and only those whose signs the text edit knew.

**Fix.** In [the bound plan](../fractions-in-the-plan.md) every comparison is one kind of node. All of them take the fractions, and so do the keys of joins, groups and sorts.

**Cost.** A filter on a quotient calls into Java for each row. Reports can differ from DuckDB where two equal quotients have different DOUBLEs.

**Test.** `TwinsTest.aBillIsExact`, and the links of `FractionChainsTest` that compare, join, group and rank.
