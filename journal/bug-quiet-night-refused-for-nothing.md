# A quiet night was refused where its column's type could not matter

**Found by** an independent tester (a model), in [the fix for codes that became numbers](bug-quiet-night-turns-codes-into-numbers.md). No release had it.

**How it showed.** Tonight's `promo` had no type, and other days had text and DOUBLE. The night was refused even if it cast the column, only published it, or read another field.

**Cause.** The refusal came while the source was pinned, before any use of the column was known.

**Fix.** It comes after binding. The column holds only NULL, so its type changes a value only if a text beside it becomes an INTEGER, and `UntypedUses` looks for that.
A run that is planned again keeps the types of its first plan, so that it is not lent the oldest folder's type after all.

| Option | Verdict |
|---|---|
| Allow only a cast to text | It still refuses a star, `sum` and `coalesce(discount, 0)`, which 0.14.0 ran rightly. |
| Lend VARCHAR whenever the pipeline binds with it | A union would turn another file's amounts into text. |

**Wrong guess.** The plan was expected to show the cast of `'0040'`, but the constant is folded to 40. So a constant counts as a text unless the SQL writes it as a bare number, and nowhere in quotes.

**Cost.** A statement that runs whole is refused if it reads the column and has any text, and so is a lambda over it. A cast in a view settles both.

**Tests.** `FolderPruningTest.foldersThatDisagreeRefuseOnlyATextThatWouldBecomeANumber` and `aRunThatWasLentNoTypeIsRepeatedAndPlannedAgainWithoutOne`.
