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

A later run with a hundredth of the rows has about one of the 128, which proves nothing. But the earlier run's record of its input lists every
file. So a run with the same variables that is at least 16 times smaller is refused if most of its rows are in files with a size and
fingerprint from that record. So is one that is 256 times larger and has the earlier one's files, if the SQL is the same too; with other SQL that is
a growing folder. Rewritten files leave no evidence.

## Where it is judged

Series names are computed, and so are the samples, so the rule is in the commit. Numbering runs commit in turn, which settles
two racing keys for free. The price is that a refused night has run first. Admission refuses only what is certain: the same
tokens, read variables and files. Sampling small sources at admission would refuse sooner, but on the leader alone, and
the series would still be unknown.

To read its own earlier tables does not exempt a pipeline: one that carries a balance forward bills twice like any other.
`LeavesOutBilled` follows those tables' columns to an anti join or a filter below a numbering. A test of tonight's amount *plus* a
balance is no such filter. A test of their difference may be, since that is how a pipeline bills only what has changed.
At first every such test counted, because `amount - credit > 0` and `amount - billed > 0` are the same filter, and a credit then let a night be
billed twice. They differ in what is *written*: only if the column that is read back gets that amount, or that difference, does a second run
find nothing to bill. `Balances` checks this. To compare the two runs' outputs was rejected, since both kinds give the same customers other amounts.

The exemption holds only against runs that those paths show. At first it held against all, and a table renamed in both places
billed everything again. Replaced and retired runs stay exempt, since an operator took them out. So do all runs before one that
was given `--again`, or a growing folder would need that every night. Without numbers there is no series to go by. A shared table
alone would refuse `trial-*` beside `live-*`, so the earlier run's path must also match the new key. If its only table is renamed,
it is known by its SQL with the tables' names taken out. A rename together with another edit is exactly what a second pipeline over the
same input looks like, and runs. It draws no number, so it is no second bill.

Against a run that is no longer left out, "mostly the same rows" was too weak: Tuesday's files repeated a fifth of Monday's, under another
variable, and that fifth was billed twice. Such a pipeline has said that it wants no row twice, so one shared hash refuses it. A scan's rows include
the key that it leaves out by, so a match there is no chance. To refuse without any sample would stop the next night behind a path that moves with the month.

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

## What was wrong at first

- The next night was refused. Its events were compared with the last night's *customers*, by the one column that they share.
  Columns are now compared only between sources with the same path or the same column names.
- At 40 million events, a second pipeline was not refused. Every task had met the same shipments and reported the same 15
  hashes, and columns with fewer than 16 were ignored as a status would be. The test is now on the estimated count of values.
  No small test had shown it. A third pipeline shared no column at all, which brought back the fingerprints.
- One growing folder, from which `current_date` picks the night, was refused every night. To treat the clock as a variable
  would let `now() AS billed_at` bill twice after midnight. Instead, a run passes if SQL, variables or date differ *and* the
  scans' filters pass no row in common.

- A pipeline that leaves out what it billed could not replace its first run once a late run had had the same files.

## When the largest source is a reference table

New rates beside the same events look like new events beside the same customers. The join tells them apart: a reference table has
each key once, keeps its keys, and the smaller source asks for at most half of them, or for some twice. The planner's sample cannot show that keys are
unique, since a stretch of events can go through the customers in turn. So the pass over whole rows also samples the keys. A large table
gets that pass only if it is likely to be one: the right side of a left join, or without a repeated key in the planner's sample. The
settlement's events are neither. The limit of 64 million rows or 1 GiB bounds the cost of a wrong guess. The settlement's customers have up to
three versions each, which look like a customer's few events. So up to four rows a key count only if the pipeline reads a variable, and the
smaller source has at most half as many *rows* as there are keys. Repeats in the planner's sample are certain, and they suffice for a published table: if the input
asks it for a key many times, the run is no roll-up.

A large source that is rewritten and then read by other columns leaves only its count of rows. An equal count is refused.

## When the samples cannot tell

Two cases still billed twice on real processes: new rates in a table that is nearly one-to-one with the events or has 20 versions of each key, and
100 of 400,000 rows in a rewritten file. Where both pipelines read a variable and it has one value, the run is not the next night, so
the burden is reversed: it passes only if something shows other events.

| Evidence that the largest source is the events | Verdict |
|---|---|
| Another count of rows | Two batches can have one count, and new rates can come with a new customer. Not built |
| The side of a left join | Customers are also kept without events. Not built |
| **A sampled column of ids or times has other values** | Built. Decimals and floats do not count. Alone it refuses a pipeline that reads only customer and weight |
| **It repeats key and version more than its partner does** | Built, as `PossibleEvents`. The version is whatever the SQL orders, takes the greatest of, or compares across a join |

At first a filter's columns counted as the version, and a second batch under `seen::DATE = day` was refused: key and time never repeat, and the scan
gives no column that only its filter reads. Filters are now applied to the planner's sample instead, which also finds `WHERE latest`.

A part is refused when fewer than three of its rows fall within the other's sample. That also refuses a tiny batch of other events, which `--again` lets through.
Without a variable the same rule would refuse a quiet next night. Keeping all 2,048 hashes in the warehouse would only move the limit 16 times lower, since the tasks
report no more, and would need a new format of the record. It was not built. The rule is in the ledger, and holds only for runs that were admitted with it, so older logs replay alike.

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
have moved would refuse every copy. No result depends on those bytes.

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
input and files took 177 and 190 ms against 22 and 31 (two runs each, on a shared machine). That ends 35 days after the last run of 0.2.0.

A repeated key of 0.2.0 is refused if a file that its fingerprint covers only in part is newer than the run. That also refuses a copy, which costs little,
since `output` has the result. Its time zone was never stored, and a repeated key returns what was published.
