# A folder key that contradicted its column was ignored

Superseded by [input-declared-or-equal](../input-declared-or-equal.md): key and column must be equal.

**Found by** reading the manual, which admitted it.

**How it showed.** A row with depot 8 in `depot=7/` was billed to 8, and dropped by `WHERE depot = 7`. DuckDB and Spark bill it to 7.

**Cause.** The stored column won unseen, since a `TIMESTAMP` under `day=` differs rightly.

**Fix.** `KeyedColumn` compares the numbers, dates and texts that are read with the key, and row groups whose bounds differ are not skipped. Case, signs and leading zeros do not count, nor does
a key that says less than the column. `hive_partitioning = false` is the way on.

An independent tester (a model) found 0.6.0's comparison wrong both ways. The texts `5` and `15` passed under `z=-5` and `z=1.5`, and `day=20270105` was never compared with a date.
Under `month=01/day=04`, a column `day` with the whole date as a text or an integer was refused. Two plain numbers are now compared as numbers, a compact date as a date, and a key of one or
two digits may be a date's day or month. A night with compact dates of delivery in its folders now needs the option too.

**What stays.** Names that start with `.` or `_` are skipped without a word: `_temporary/a.parquet` and `_late/a.parquet` look alike, and Spark leaves the first in ordinary folders.

**Cost.** A night whose folders give the day of delivery, and whose column `day` has the day of each event, needs that option now.

**Test.** `FoldersTest`. The cases `partition-overrides-column` and `partition-declared-column` had asserted the silence.
