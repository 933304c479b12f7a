Superseded by [billing once by declaration](billed-once.md), except for what it says of a repeated key.

# What makes a night the same

Release 0.2.0 knew a night by a hash of its SQL text, variables, and each file's path, size and fingerprint. One late depot
file made another hash, and the refusal of the old key said "Use a new key": 158,193 of 158,283 shipments were then billed
twice. A comment did the same. The fingerprint also missed an edit in the middle of a large file, so a repeated key returned
a stale result. Those are two questions, and they pull apart: a new key must forgive nearly any change, and a repeated key
none.

## A new key: which sample

| Sample | Survives | Cost | Verdict |
|---|---|---|---|
| The planner's rows from eight places | Not a re-split; a late file moves every place | None | Even if the places held, eight draws decide: by the binomial, a next night with 30% of the files sent twice is refused 5.8% of the time, and a night with 30% corrected is missed 19% |
| The first rows of every file | Not a re-split or a sort | A page of every column of 15,449 files | Not built |
| The least values, found by footers | Any layout | A few row groups | Biased where ids rise with time, since late events have the least. CSV has no footers. Not built |
| Rows chosen by the hash of one column, then read whole | Anything, if both runs choose one column | That column at every row, where the settlement's filters pass 5% | A sort changes which column looks best in a sample. Not built |
| Files' fingerprints, weighted by rows | Any SQL, names and late files; no rewrite, no copy to S3 | No I/O | **The last resort** |
| The smallest hashes of the rows that the scan gives, and of four of their columns | Any layout or format; SQL that shares a column | Below | **For every source** |
| The smallest hashes of whole rows | Any layout and SQL | A second pass: 0.24 s of a core for 54 MB of Parquet, 0.33 s for 59 MB of CSV | **Up to 64 MiB** |

What the scan gives is not enough alone. A pipeline that reads only customer and weight sees the same rows every night, and
only an unread id tells them apart. So small sources are sampled whole. A large one is too if the pipeline reads no variable
and the planner's sample shows that the rows it reads repeat, since nothing else could let the next night through.

The measure is the share of the *smaller* night that is in the larger. A run made when a tenth of the files were there has a
Jaccard similarity of 0.1 with the whole night, and would still have all its rows billed twice. Refusals in 20,000 simulated
pairs, of a million rows unless said:

| Hashes | Next night, 10% sent twice | 30% | 40% | Same night, 30% corrected | First run had a tenth | A hundredth |
|---|---|---|---|---|---|---|
| 32 | 0 | 2.7% | 22% | 99.9% | 63% | 0.3% |
| **128** | 0 | 0 | 2.7% | 100% | 99.98% | 14% |
| 512 | 0 | 0 | 0.01% | 100% | 100% | 89% |

The ledger keeps the samples for good, which decided for 128: the settlement's record was 12 KB as JSON, before the 64 hashes
of its files. But only the *larger* night needs many hashes, and that is usually the later one. So a run is judged with 2,048,
and 128 are kept. In 2,000 simulated pairs, a first run with a hundredth of the rows was then always found, one with a two-hundredth
99.8% of the time (2% before), and one with a thousandth 33%. A task reports 16 hashes plus three times its share, with the limit up
to which it is complete.

A later run with a hundredth of the rows has about one of the 128, which proves nothing. So samples of numbers and times also have their least and
greatest value, which tell ids that rise from night to night apart exactly. If that does not tell either, the run is refused.

## One rule

Up to 0.4.0 the guard looked for proof that a night was the same, and four rounds of special cases each found more ways past it: `PossibleEvents`, slivers,
sets of customers, `pickedSince`. A weak "no", such as no whole row in common, overrode a strong "yes", such as the same files. Now a run must show that it is
*another* night, and the [manual](../docs/commands.md#keys) has the three ways. `SourcePair` ranks two sources from `SAME` to `UNRELATED`, `Resemblance` lets
the largest decide, and `SecondBills` applies that to each rival.

Series names are computed, and so are the samples, so the rule is in the commit. Numbering runs commit in turn, which settles
two racing keys for free. The price is that a refused night has run first. Admission refuses only what is certain: the same
tokens, read variables and files.

| Decision | What lost |
|---|---|
| The samples keep their old hashes, and only gain parts | A new sample would have left every night of 0.3.0 and 0.4.0 incomparable |
| An id is a column with the most values | "Any column with a value for every few rows" makes the customer an id of a quiet night, and the customers never change |
| Kept ids count from 16 values | In a list of three orders every column is unique |
| Only rows that pass the filters are sampled | With all rows, one growing folder is the same night for ever |
| A doubt is dropped if a run that stands resembles the rival as closely | A mark that `--again` leaves on the pipeline would switch that sign off against all runs, also after a deliberate second bill. The history needs no new state, and concerns only those rows |
| But never between runs for one date, or for a certain sign | A third bill would pass after a second |
| A refusal names the surest twin | Whoever overrules a doubt must first have heard of any certainty, since `--again` passes all |
| Without a variable, the same ids with new amounts and no new time are refused, once | To pass them bills every correction of the README's pipeline twice |

To read its own earlier tables does not exempt a pipeline: one that carries a balance forward bills twice like any other. `amount - credit > 0` and
`amount - billed > 0` are the same filter, and differ in what is *written*, which `Balances` checks. Against a run that is no longer left out, one shared hash refuses:
such a pipeline has said that it wants no row twice. Without numbers there is no series to go by. A shared table alone would refuse `trial-*` beside
`live-*`, so the earlier run's path must also match the new key.

### Random weeks

`WeeksTest` plays weeks whose truth it knows, and follows each refusal's advice. On the rule's first form, 2,196 submissions had six faults of
[three causes](bugs/holes-in-the-one-rule.md). After those were mended, 2,032 in 154 weeks had none; all but one of those seeds were new, and two weeks had nights of 5 million rows.
It plays no retirement, picked day or growing folder, and its two planted faults stand between it and the cluster.

### What it costs

On 40 million events, with two workers of four slots on 8 cores of an idle machine; the median of nine warm runs, in three rounds by turns:

| Pipeline | Before | After | Task seconds | The run's manifest |
|---|---|---|---|---|
| The settlement | 1.63 s | 1.71 s | 6.7, then 6.9 | 33 KB, then 46 KB |
| A sum by customer that reads no id and no variable | 1.66 s | 2.42 s | 11.1, then 16.2 | 11 KB, then 15 KB |

The settlement's difference is within the spread of its runs. The second pipeline pays for a pass that samples its unread columns, which a variable with the
date spares it. Neither was measured on many machines. Each task reports 16 hashes more for each sampled column. In refusals it costs one `--again` for each kind of
doubt, and one after the upgrade for a pipeline that reads no id and no variable for the date.

## What cannot be decided

In each row, the two inputs give Reckon the same bytes, SQL, variables and history.

| First run, then second | It is the same night if | It is another if | Reckon |
|---|---|---|---|
| `(customer, amount)` for 200 customers, then with other amounts | These are orders, corrected | These are tonight's meter readings | Refuses once. Afterwards a correction passes, unless a variable names the night |
| `(customer, day, amount)` for 3,000, joined to 300 unchanged rows, then with a new day and amounts | The large table is rates with `valid_from`, the small one events | The large one is usage, the small one contracts | The same |
| `(id, amount, at)`, then with only `at` new | `at` is the time of the export | These are fixed fees, and `at` their day | The same |
| `(id, at, amount)`, then with the timestamp `at` and `amount` new | It was corrected and exported again | These are tonight's readings | The same |
| The same files, with `run=1` and then `run=2` | The variable is a label | It is the month of a fixed fee | Refuses once, for that variable |
| No numbers; the only table renamed, and the SQL edited | It is the same pipeline | It is a second one over that input | Refuses once |
| Sums by customer that 0.2.0 published, then other sums from new files | The night was corrected | It is the next night | Refuses once, unless the old key names another night |
| `(id, day, amount)`, then with the date `day` and `amount` new, and no variable | `day` is that of the export | These are the next day's readings | Passes |
| A pipeline's first night; then a largest source with all ids new, beside an unchanged one that is not dated that day | These are rates under new row ids | These are new events, beside the customers | Passes |
| Under another printed date, a source of one row a key with new values, beside a smaller or about equal one that is unchanged and has no time | These are new rates beside yesterday's events | These are tonight's readings beside the contracts | Passes |
| The same ids with new values and no time, under another printed date | It is yesterday's correction | These are tonight's readings | Passes |
| The same events under `by=a` and `by=b`, after one night was billed for both with `--again` | It is a second operator's slip | These are two charges on every night | Passes |
| The same files and table under another series and an unrelated key | The series was renamed | It is a second book, such as the live one after a trial | Passes |
| An anti join on `(id, at)`, then the same ids with `at` new | `at` is the time of the export | An id is billed for each of its times | Passes |
| Under `max(day)`, the same rows and one more of a later day | It is a correction with a mistyped date | It is a growing folder after a night with one order | Passes, and bills that row alone |
| Under another printed date, the same ids and amounts, now dated the first run's day | It is a resend with a new date of export | These are fees for the day before | Refuses once |
| Under a date that picks the rate, the same rows without a time, on the second night | It is yesterday's folder | These are contracts at each day's rate | Passes |
| The same ids with a new date and amounts, then those rows under another label, after `--again` for such a pair | It is a copy of a later night | It is a fee on a list that was counted anew | Passes |

Those that pass could be refused once, too. But in each the second reading is the ordinary use, or what the SQL or an earlier `--again` asks for.
An independent tester (a model) checked the pairs of 0.5.0; the last eleven rows narrow those, and nobody else has checked them.

A key of 0.2.0 that is repeated in another time zone returns what was published. That release stored no zone, but to run the SQL again and compare the tables would mostly tell; that was not built.

Two more cases are open without such a proof. A variable in an equality, a function or a window after a dedup or a join may pass the same rows, and it would take a sample of the rows that
reach the numbering to see that; [a bound that moves alone](bugs/label-bills-twice.md#bounds) is decided from the plan.
A correction that swaps one row of a large night for another keeps its count of rows, and its samples miss it.

Nor can a sample of fixed size show that no single row of a night repeats. Only a pipeline's anti join can.

## A day that the data picks

`WHERE day = (SELECT max(day) ...)` over a growing folder has the same SQL, no variable and mostly the same rows, and was refused every night.

| Option | Verdict |
|---|---|
| The greatest value in the footers, or among the rows that the scan gives | Wrong when the `max` is taken after a filter or a dedup. CSV has no footers. Not built |
| Compare the published rows | A late file changes every sum, as the next night does. Not built |
| **One more output, with the day of the rows that passed** | Built, as `PickedDay`. The leader reads its one row and does not publish it |

The rule needs no proof about the comparison: if all rows that pass have one day, runs with two days have numbered other rows. It needs every
numbered row to have passed. Integers are left out, since `max(version)` picks the same night again, and so is the latest snapshot of a table
that the events look up. A pipeline without such a `max` keeps its plan.

## A repeated key: hashes of what was read

| Option | Verdict |
|---|---|
| Hash whole files at admission | Reads the night twice |
| Size, inode and times | Refuses a night that was only copied |
| SHA-256 of what the scan reads | 1.2 s of a core for 2.2 GB, and the order of the reads would matter |
| **CRC-32C of what the scan reads** | 0.03 s for 2.2 GB that are in cache. It catches accidents, not forgery |

A CRC is linear, so each read is shifted to its place in the file and added, and the record is the ranges and one sum. It sits
below both readers and knows no format. A repeated key compares inode and times first, and reads those ranges again only
where they differ: 157 ms with nine of 902 files copied anew. The record was 51 KB for 902 files, so it lies in the warehouse,
and the ledger has its name. The leader asks its own copy of the ledger first, and writes none for a run that will be refused.

Parquet sources of up to 256 MiB are hashed whole. Beyond that, unread columns would multiply the I/O, and to refuse a file whose times
have moved would refuse every copy. No result depends on those bytes. [Since 0.6.0](bugs/input-that-nothing-checked.md) they are hashed all the same.

The settlement on 40 million events, on two workers of two slots, in turn with a build that neither hashed nor sampled: 5.65
against 5.45 CPU seconds of the workers, and 1.81 against 1.92 s from submit to visible (medians of 12 warm runs; the least CPU
was 5.18 and 5.17). The machine was shared, at a load of 26 to 35 on 32 cores, so the cost is between nothing and 4%. It was not
measured on many machines.

Copies on workers' disks that differ in the middle give a version that never existed only if parts of one file are read from
several. The leader then has one holder hash the others' parts before the commit. To keep that rare, a file with copies that is
under half a task is not cut. A cluster with many more tasks than files pays for it, by an amount that was not measured.

## A file that is still being written

Looking for the writer's open file needs its user's rights and fails on NFS. A look at the last byte misses a writer of whole
lines. So admission waits until a plain CSV file has been quiet for 3 s, or 12 s if it ends on a block, and sizes are compared
again before the commit. A night whose files came earlier waits for nothing. A writer that stalls for longer needs `--expect`.
A shorter wait would miss a writer that flushes every 2 s. The command names the file meanwhile.

## Runs of 0.2.0

They stored one digest. `FormerDigests` tries the submission with the usual changes undone: comments, line ends, unread
variables, late files. A renamed, missing or corrected file cannot be undone. Their counts of rows and numbers were rejected as
evidence, since two nights can have the same.

The warehouse still has their rows. "The same series and variables" would be the plain rule, but 0.2.0 stored its variables only inside the digest.
The first `FormerTables` looked for proof that a night was the *same*, in four ways, and let all else run. Three nights that 0.2.0 had published were
then billed twice on real processes: 8 million lines (113 MB) with a file missing, events whose times were corrected by two hours, and sums over
rewritten files. The burden is now reversed. One table is compared, the largest, and a run passes only if that shows *another* night:

| The table has | Verdict |
|---|---|
| Times whose medians are 14 hours and 1.5 quartile ranges apart | Another night. Of a table over 64 MiB, the file with the middle row is enough |
| Mostly other values in the column that has the most | Another night |
| The same times and ids | The same night |
| The same rows but for their times, or too many to compare | Refused. So is the next night of fixed fees, once |
| The same customers with other amounts | Another night, unless the old key names it or the files' times show a correction |

All three were then refused, and each next night ran. The last row is the one guess that is left. To refuse it would stop the first night of every
pipeline that publishes only sums, since new files with other sums are all that a next night ever shows. With the large table, the commit's look at its
input and files took 177 and 190 ms against 22 and 31 (two runs each, on a shared machine).

A repeated key of 0.2.0 is refused if a file that its fingerprint covers only in part is newer than the run. That also refuses a copy, which costs little,
since `output` has the result. Its time zone was never stored, and a repeated key returns what was published.

**The generator of weeks on 0.7.0's guard.** At 575b1a1e, 2,206 submissions in 165 new weeks had no fault. Two later commits changed the guard, for NULL keys and for `--replaces`.
