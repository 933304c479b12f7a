Superseded by [billing once by declaration](../billed-once.md).

# Holes in the first form of the one rule

**Found by** an independent tester (a model), but for the last four: three by `WeeksTest`, and one by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A late key billed a night again under `WHERE night < day` on the earlier bills | Any test of dates counted as dropping old bills | Only a lower bound or one date does |
| So did a list of held customers that a join had made | Only filters counted as dropping rows | So does a join with a table that the numbered rows do not meet |
| Orders of three lines were billed again after a resend or a correction | Kept ids had to be nearly unique | Any id counts. A night with no id or time and up to eight rows a customer now needs `--again` once |
| Corrected cents passed for new ids | They had the most values | `AmountFields`: what is summed or multiplied is no id |
| Renamed columns, with one more, were another kind of source | Ids were compared by name | Under one path, also by their values |
| `20270104` was not `2027-01-04` | It was taken for a number | It is a day |
| Ids that restart daily refused a pipeline that leaves out, every night | A shared id counted as a shared row | Whole rows decide where they can be compared |
| An unchanged file of the customers was called stale | The first source that differed was taken for the events | The largest new one is |
| A second pipeline for the same days needed `--again` daily | Doubts within a date were never settled | They are between two paths |
| Quiet nights of random ids needed it again and again | Each rival needed a witness of its own | One overruled "too few" settles all |
| The correction of the night that had taken `--again` was refused | It was the only witness | It still is one for its replacement |
| A renamed variable and a larger table made another pipeline | Their variables shared no name | Nor may they share a value |
| A corrected night of 0.4.0 passed | Its sample lacks unread ids, and new values were taken for another night | That is unknown, and takes one `--again` after the upgrade |
| A stale file passed beside large new rates | As for the customers' file | The same |
| Now and then a next night was refused beside large rates | 128 hashes miss a count by a tenth, so their key was unique only on most nights | A kept sample stores the count that the full one showed |
| A large night with only a constant variable was refused after an edit | Any variable spared the pass for unread ids | Only a date does |
| A day spelled with an offset would have differed from itself in a night of 0.4.0 | The hash of the text had been changed | It has its old recipe |

**Tests.** `SourcePairTest`, the last six of `DoubtsTest`, `readingsWithoutADate...` there, `LeavingOutTest`, `VariablesTest`, and `WeeksTest` with the seeds 1005, 1023, 2063, 2080 and, large, 3000.
