# Undeclared CSV values that stayed text matched nothing

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** PostgreSQL's `t` and `f` never equalled `'true'`. A key with `7.0` and one `NaN` did not meet `7` in a join, and `TRY_CAST` made NULL of `12/31/26`. DuckDB types all three.

**Cause.** Single letters counted as codes, and neither joins nor casts of a text are judged.

**Fix.** A column of `t` and `f` refuses a comparison with `'true'` or `'false'`, unless the same filter or projection also looks for the letters. To detect it as BOOLEAN would change the published type of such columns.

**What stays.** The other two are open, and no fix was built. To refuse a join on a text of numbers would stop every join by an id with one `n/a`.
To refuse its `TRY_CAST` would stop pipelines that do as the manual says, and cast such a column.

**Tests.** `KnownInputIssuesTest.postgresFlagsAreNotComparedWithTrueAsText`, and `aColumnThatStaysTextLosesNoRow`, which is expected to fail.

Another tester (a model) found that `'1'`, `'yes'` and `'T'` still match no flag. That is open.
