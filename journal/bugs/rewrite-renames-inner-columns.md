# A rewrite renamed the columns of inner queries

- **Found by** a developer (a model), while looking into the refusal of `SELECT "stddev(x)" FROM (...)`.
- **How it showed.** An `UNPIVOT` of `SELECT stddev(x)` published the name `"finite variance"(stddev(x))` as a value. So did `to_json` of the row, and `UNION BY NAME` made two columns of one.
- **Cause.** DuckDB names a column without an alias after its formula. Rewrites kept only the names of the statement's result.
- **Fix.** `GeneratedNames` turns each such name into an alias before a rewrite, in a `SELECT` and in a `PIVOT`. DuckDB's own parser spells it. That also ends the refusal.
- **What lost.** Doing so in every statement would risk the published names of pipelines that nothing rewrites.
- **What stayed,** until [a later fix](rewrite-renames-a-macros-columns.md). In a macro, DuckDB names a column after the arguments of each call, and a formula with `COLUMNS` or a subquery is named as it is bound. Those got no alias.
- **Test.** `AsReleasedTest.aRewriteChangesNoNameAndRefusesNothingSound`. It replaces the test of the refusal.
