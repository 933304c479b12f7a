# `--again` was needed every night, or let too much through

**Found by** an independent tester (a model), and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Two charges on each night's events were refused every night. 0.5.0 ran them. | A precedent had to resemble tonight's rows | Two values that have had the same rows before may again |
| One run for each region was refused every night, if a check read the files unfiltered. 0.5.0 ran them. | A source has one sample of all its scans | A filter on the way to the numbers counts as unseen if another scan lacks it |
| After `--again` for fees, the usage of that series was billed twice | Both read the customers | A precedent must read the same kinds of source |
| After one second bill, a third label passed, and so did copies of later nights whose ids start again | Any changed rows counted as one list of fees | One day's events are not due under a new label, and changed rows count only in a list of under 16 |
| Corrected readings passed once two nights stood. 0.5.0 refused them. | The next night and a correction had one rank | A night with new times does not vouch for one that keeps them |
| A day that was billed from its files was billed again from a published copy | A table without a sample counted as other rows | It is a doubt, for one date and table, until two such runs stand |

**Cost.** After one deliberate second bill under `ann` and `bob`, later nights pass under those two labels: they cannot be told from two charges.

**Test.** `LabelsTest`, `DoubtsTest`.
