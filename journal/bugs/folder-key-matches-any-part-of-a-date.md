# Misfiled rows passed if their folder's key equalled any part of a date

Superseded by [input-declared-or-equal](../input-declared-or-equal.md): key and column must be equal.

**Found by** an independent tester (a model), in the fix for whole dates under `month=01/day=04`. No release had it.

**How it showed.** `'2027-04-05'` under `day=04`, and depot 201912 under `depot=12`, were published with exit 0.

**Cause.** `KeyedColumn.isPartOfDate` ignored the key's name.

**Fix.** Only a key named `day` or `month` is a part of a date, and only that part. Under other names a whole date is refused, as in 0.6.0.

**Test.** `FoldersTest.aDayOrAMonthAgreesWithThatPartOfADate`, which failed before. It takes over three cases that had the key `k`.
