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

**A regression.** The first version kept text whenever the pipeline bound so. A tester (a model) showed that `qty::INT * 100` was enough, and that a union then made text of another file's numbers, whose maximum became `'9'`.
Text now stays only if its plan has a text where the other had the constant, and if no union casts another branch for it. Of several columns, only those become text that must.

**What stays.** The same tester found that `coalesce(paid, false)` gave 0. Binding again with BOOLEAN mends a constant default. It does not reach `coalesce(paid, amount = 0)`, whose plan is that of a cast to INTEGER which the pipeline wrote itself,
nor a renamed column, which is not told from a test of it. `KnownInputIssuesTest.aColumnWithoutATypeLeavesTheFlagsBesideItAsTheyAre` is expected to fail.

**Cost.** On such a night, one more binding for each such column beside a constant that may be a text. With variables any may be, and 100 such columns then take about 6 s.

**Tests.** `FolderPruningTest.aColumnWithoutATypeIsTextOnlyWhereThePipelineTakesItForText` and `aColumnWithoutATypeCannotBeBothTextAndNumber`.
