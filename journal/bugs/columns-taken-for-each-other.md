# Columns were taken for each other, and texts lost spaces

**Found by** an independent tester (a model).

| It showed as | Cause | Fix |
|---|---|---|
| The first of two `amount` columns was read without a word | Any 1 in the header passed for the second's own `_1` | The whole name is sought |
| A struct's `kg` and `KG` were matched by position, and its durations in other units were added | Only top-level names, and a set of units, were compared | Both are compared by field |
| A depot's column `filename` replaced the file's name | What is stored won | The option wins; without `columns` the clash is refused as before |
| All texts of a file without a header were trimmed | Its first record alone decided | All of its first records must be padded |

**Test.** The cases `namesakes` and `csv-texts-kept`.
