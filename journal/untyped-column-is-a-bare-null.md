# An untyped Parquet column is a bare NULL

**The problem.** pyarrow writes a column that is always `None` in Parquet's NULL type. Plans have no such type, so 0.15.0 held it as an INTEGER and
[searched for a better one](bugs/lone-night-turns-codes-into-numbers.md): it bound the pipeline again with VARCHAR or BOOLEAN and followed the column through the plan (386 lines).
That left `coalesce(paid, amount = 0)` as 0 and 1, and refused a date beside the column, or a text function under a filter on folders. A tester (a model) showed that the same formulas
were right once the SQL said `SELECT * REPLACE (NULL AS paid)`.

**A wrong belief.** The earlier entry says that every operator would have to know a NULL type. Only the binder has to, and its stand-in tables had one already, for views.

**The decision.** `Source.Field.boundAs` gives the binder the column's type with NULL for each untyped leaf. DuckDB then puts a cast wherever the column meets something, and the scan
delivers an INTEGER that is always NULL. Nothing is searched or bound twice. Other folders still lend a type first (`LentTypes`), which keeps a published column's type steady.

| Option | Verdict |
|---|---|
| Search for the type, as before | Each further type was another binding and another special case. |
| Rewrite the SQL with `REPLACE (NULL AS x)` | It does not reach a struct's field or a list's element. |
| Declare the stand-in table with the NULL type | Chosen. |

**What turned up on the way.**

- A statement that runs whole on one worker is bound again there, on tables of INTEGERs, so `coalesce(code, '0040')` would be `'40'`. That held for a view with a bare NULL too.
  `OpaqueStatement` now casts such columns back.
- A run that is planned again takes its lent types from its first plan. The first version lent it that plan's INTEGER, which an existing test caught.
- The search also took an INTEGER of a file without rows for untyped. As a bare NULL, a holiday's `pieces * 1.5` would lose its DECIMAL type. Only Parquet's NULL type is untyped now, as in DuckDB,
  so `upper(code)` on an empty file that says INTEGER is refused, as it is there.

**Tests.** The file case `column-without-a-type`, whose rows are DuckDB 1.5.1's, and `FolderPruningTest.aColumnThatNoFolderLendsATypeIsABareNull`.

## Columns of earlier runs in 0.17.0

`columns` gives the table's shape on the first night, when there are no files. If it names all of the table's columns, or its first ones,
they keep that order on later nights. Otherwise the files' order holds, so select them by name.
A column keeps its stored type, unless it was published as a bare `NULL`. That is stored as an `INTEGER`, so an `INTEGER` has the declared type
if no night has a value in it. Inside a list or struct it always has, unless it is declared as a number.
