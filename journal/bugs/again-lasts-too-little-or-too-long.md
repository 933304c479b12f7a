Superseded by [billing once by declaration](../billed-once.md).

# `--again` was needed every night, or let too much through

**Found by** an independent tester (a model), and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Two charges on each night's events were refused every night. 0.5.0 ran them. | A precedent had to resemble tonight's rows | Two values that have had the same rows before may again |
| One run for each region was refused every night, if a check read the files unfiltered. 0.5.0 ran them. | A source has one sample of all its scans | An equality on the way to the numbers counts as unseen if another scan lacks it |
| After `--again` for fees, the usage of that series was billed twice | Both read the customers | A precedent must read the same kinds of source |
| After one second bill, a third label passed | Any rows that were billed twice counted as fees | One day's events are not due under a new label |
| Corrected readings passed once two nights stood. 0.5.0 refused them. | The next night and a correction had one rank | A night with new times does not vouch for one that keeps them |
| A day that was billed from its files was billed again from a published copy | A table without a sample counted as other rows | It is a doubt, for one date and table, until two such runs stand |

**What failed.** A second independent tester (a model) broke the first form in four ways, each worse than 0.6.0. With every hidden filter unseen, a window beside a check billed the same rows again.
Two pipelines over disjoint parts of a night counted as a precedent for a rerun. A surcharge beside a run id was refused every night. To deny changed rows as a precedent refused a daily fee
after each new count of its list; that was undone, so a copy of a later night whose ids start again still passes after one `--again`.

**Cost.** After one deliberate second bill under `ann` and `bob`, later nights pass under those two labels: they cannot be told from two charges.

**Test.** `LabelsTest`, `DoubtsTest`.
