# A quiet night was refused where its column's type could not matter

**Found by** an independent tester (a model), in [the fix for codes that became numbers](quiet-night-turns-codes-into-numbers.md). No release had it.

**How it showed.** Tonight's `promo` had no type, and other days had text and DOUBLE. The night was refused even if it cast the column, only published it, or read another field.

**Cause.** The refusal came while the source was pinned, before any use of the column was known.

**Fix.** The refusal is gone, since such a column [is now text where the pipeline takes it for text](lone-night-turns-codes-into-numbers.md).
A run that is planned again keeps the types of its first plan, so that it is not lent the oldest folder's type after all.

| Option | Verdict |
|---|---|
| Allow only a cast to text | It still refuses a star, `sum` and `coalesce(discount, 0)`, which 0.14.0 ran rightly. |
| Lend VARCHAR whenever the pipeline binds with it | A union would turn another file's amounts into text. |
| Refuse only a text beside it (37908f2f) | A plan shows `'0040'` as 40, so it had to search the SQL's text, and missed a code that came from a variable. |

**Tests.** `FolderPruningTest.aColumnWithoutATypeIsTextOnlyWhereThePipelineTakesItForText` and `aRunThatWasLentNoTypeIsRepeatedAndPlannedAgainWithoutOne`.
