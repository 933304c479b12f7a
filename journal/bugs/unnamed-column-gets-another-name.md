# A column without an alias got another name

- **How it showed.** `UNION BY NAME` did not match a macro's `median(d + c)`, and `SELECT (SELECT max(n) FROM 'a.parquet')` was published under the name of the file's stand-in.
- **Cause.** [The earlier fix](rewrite-renames-a-macros-columns.md) looked in the plan for uses of a rewritten name, and a match by name leaves no trace there.
- **Fix.** Judge the column, and not its uses. `GeneratedNames` refuses one that it cannot name and that is rewritten, unless it belongs to a subquery inside a formula.
  A column that reads a file gets DuckDB's name before the stand-in replaces the file, so it needs no refusal. `ShownNames` is gone.
- **What lost, on paper.** Refusing every rewritten name in the plan would also refuse the later branches of a union, whose names nobody sees. Refusing as a macro's twin is defined would
  silently leave the statement with the unmended macro. So the check reads the final text of the statement and its macros.
- **What stays.** A rewrite that calls no function of ours, as for `concat_ws`, or that comes after the check, as a guard of a cast does, is not seen.
- **Test.** `AsReleasedTest`.
