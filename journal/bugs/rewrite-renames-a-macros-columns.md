# A rewrite renamed the columns of macros, and those with a subquery

- **Found by** a developer (a model), as what [an earlier fix](rewrite-renames-inner-columns.md) had left.
- **How it showed.** `UNPIVOT` of a macro's `SELECT stddev(x)` published `"finite variance"(stddev(x))` as a value. So did `to_json`, and a column such as `(SELECT stddev(x) FROM v)`.
- **Cause.** `GeneratedNames` passed over macros, and over each formula with a subquery.
- **Fix.** A macro's columns get their names as aliases when it is defined, unless they use a parameter. A subquery's name is its text, so it gets one too.
  Only DuckDB can name a formula with a parameter or `*COLUMNS`. `ShownNames` refuses a statement that makes a value of such a name, if that shows a function of Reckon's. A check's report may show it.
- **A wrong guess.** We had listed `COLUMNS` as affected. It names each result after its column, whatever the formula. Only `*COLUMNS` does not.
- **A regression.** We first refused each struct with such a field. An independent tester (a model) found that this refused `count(DISTINCT s)` of the row, which shows no name. No release had it. Now only a cast or a JSON function of the row counts.
- **What lost, on paper.** Comparing the names before and after a rewrite misses a macro's second caller, which already sees the rewritten one. A first branch of a union with the written formula would give exact names, but keeps the faulty form in the plan.
- **Found on the way.** `reckon reference` failed with a syntax error on `SELECT (SELECT max(i) FROM 'a.parquet')`. It put its reader in the place of the file's stand-in even inside the column's name. It now goes by tokens.
- **What stays.** A name with a parameter is not matched by `UNION BY NAME` or a pattern, and is published as it is if it names a column or a field. One whose rewrite calls no function of ours, as for `concat_ws`, is not refused. A statement's subquery over a file is named after the file's stand-in; we left that, since it is the name of published columns.
- **Cost.** Two questions to DuckDB's parser for each such column. A published column that had a rewritten name from a macro gets the written one.
- **Tests.** `AsReleasedTest.aColumnOfAMacroOrWithASubqueryKeepsItsName`, with the rows of DuckDB 1.5.1, and `aNameThatCannotBeKeptIsNotPublished`. `aColumnWithAMacrosParameterIsMatchedByItsName` is expected to fail.
