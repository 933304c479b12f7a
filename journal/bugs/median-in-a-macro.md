# A DECIMAL `median` in a macro had another last digit than in DuckDB 1.5.1

- **Found by** the developer (a model) who [rewrote such calls in statements](results-differ-from-duckdb.md).
- **Cause.** Macros were left alone, because one that is called with `OVER` must have just one aggregate, and the rewritten call has three.
- **Fix.** Such a macro gets a rewritten twin. A statement whose plan has a call that differs uses the twins, except before `OVER`. That also mends `concat_ws` of a list in a macro. `list_mad` and `list_aggregate(x, 'median')` are rewritten too.
- **Test.** `AsReleasedTest.soIsOneInAMacro`. On the old code it stopped at a second bug: `FROM 'name.parquet'` in a macro failed with a permission error, since `FileReads` did not parse macros. It now parses each body.
- **Cost.** As in a statement, a quantile of a wide DECIMAL is computed twice. An unaliased `median` in a table macro has another name inside the calling statement.

An independent tester (a model) named further forms, now rewritten too: `quantile_cont(0.3 ORDER BY x)`, a statement that also has `list_median(NULL)`, and `concat_ws` beside `UNPACK` or after a dot.
The manual lists its two other leads: `parse_dirname` with a NULL separator, and `substring_grapheme` from before the start. No fix was tried for those.

## After a dot

0.7.0 left `x.median()` and `main.median(x)` alone, because tokens do not show where the value before a dot starts. That is not needed: a macro can be called after a dot too, so only the name is replaced.
A call with `FILTER`, `DISTINCT` or `ORDER BY`, which a macro cannot take, parses only after a dotted name, and is written out. Each database defines five more macros, which takes under 10 ms.
`AsReleasedTest.aQuantileOfDecimalsIsThatOfTheRelease` has seven new rows, of which six failed before.

Left: a macro before `OVER`, and `PIVOT`. One aggregate cannot do, since the result's type is needed outside it and only a second aggregate can supply that.
Rewriting the bound plan would reach both, but not the reference run or a statement that runs whole, so `compare` would report sound runs.
