# On a night without other folders, codes beside an untyped column became numbers

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** pandas writes a text column without values in Parquet's NULL type. `coalesce(code, '0040')` then published 40, and `upper(code)` was refused. DuckDB gives `'0040'`.

**Cause.** Plans have no NULL type, so the column was an INTEGER unless other folders lent it a type.

**Fix.** `UntypedColumns` binds again with the column as text, if the pipeline does not bind otherwise or if `UntypedUses` finds a constant beside it.
The binder then tells a text from a number: `coalesce(discount, 0)` does not bind with text, and keeps its INTEGER. Only a column that is used both ways is refused.

| Option | Verdict |
|---|---|
| A NULL type in plans | Every operator, page and writer would have to know it. |
| Refuse, and ask for a cast | It stops a sound pipeline on its first quiet night. |

**Cost.** On such a night, one more binding for each such column beside a constant.

**Tests.** `FolderPruningTest.aColumnWithoutATypeIsTextOnlyWhereThePipelineTakesItForText` and `aColumnWithoutATypeCannotBeBothTextAndNumber`.
