# Preparing: the stable filter, the passes, and the tasks of a close

[The design](stored-work.md) says what is stored and under which names, and [stored rows](stored-rows.md) how scans use it. This entry is about how the planner
finds the work that can be done ahead, how `prepare` gets it done, and what a close then costs. Figures are **measured** unless they are marked as arithmetic.

## The stable filter

The planner moves filters as far as they legally go, with no estimate and no sample. The OR of what lands on a source's scans is its stable filter, and every plan tests it first.
It lies on the `Source`, so a revision finds it in the running plan and need not derive it again.

| Question | Tried | Outcome |
|---|---|---|
| Terms that can raise | Their lenient copies, as the design allowed | Dropped. A scan applies only the terms that Java tests, so a copy stored no fewer rows, and every night evaluated it beside the term itself. |
| A stable filter that the plan would not have moved, since it saves little | Adding it to the scan and nothing else | Wrong. Under a grouping of a union it dropped one branch's part of a group, and a cast raised on the total that was left. `StableFiltersTest` has the case. |
| The same | Sending every redundant filter on, once any source has a stable filter | Right, but `many-nights.sql` got one more filter, which was misjudged. Its estimate fell from 4.8 to 1.5 million rows, and the run was revised midway. No test saw that; a benchmark's log did. |
| The same | Plan as before, and send filters on only if some scan's own filter does not imply the stable one | Kept. Both examples have the estimates and shuffled bytes of 0.15.0 again. |
| The clock | A second binding, 500 days and some hours later | Kept. Only the terms of both are stable. If the clock chooses the paths, the terms stay as they are, which costs a miss. |

My first test of the union passed without the fix, probably because its few groups made the filter so cheap that it was applied anyway. Only removing the fix showed that.

Finding the filter is a second sweep over the pipeline. With the shelf's listing it took 0.2 to 0.4 s of an admission on a crowded machine, and every run pays it.
It could run beside the samples, but those mostly end with the binding, so I expect a gain of 0.1 to 0.4 s and have not built it.

## Not a run

The design called `prepare` a run without a key. It is not one.

| | As a run | As requests to workers, like surveys |
|---|---|---|
| A bad file | Fails its task, and so the run | Is one outcome of a batch |
| The scheduler and the ledger | Need a run that is in no ledger | Are not involved |
| Low priority | Comes with the scheduler | A worker stops at its first task, stores what it has, and gives the rest back |
| A new leader | Must resume it | Lists the shelf again |

The price is that `prepare` starves while every worker is busy. One slot that always goes on would overdraw a small worker's memory during the night, so there is none.

A *pass* binds as a run does, without the files that cannot be opened, and deals the missing files out in batches of 0.25 to 1 GiB or 500 files. It ends after two minutes, and the command asks again.
So the leader keeps nothing that matters, and a killed client leaves little behind. `--watch` is only that loop. Each pass lists the whole night again, which is about 90 requests at 86,400 files.

A source whose rows do not shrink would be read whole for nothing, so a pass gives up on it. My first rule decided after one gigabyte and remembered the verdict. One untypical depot that uploaded first
would then have ended the evening's work. Now it takes a twentieth of the source too, and unread files are judged anew in each pass.

With `--expect`, a file was at first read twice: for its rows, and whole for its checksum. Now the worker reads it into memory as it opens it, takes the checksum, and scans those bytes. The leader stores the checksums that are right,
in one bundle a pass, and its old comparison finds and words the others. For 60 million events that moved 3,458 MB, where the files have about 3,100 and the rows 84. Hashing the scan's own ranges would have needed them in order, and it reads columns side by side.
A file that is too large to hold is still read twice.

## The tasks of a close

Stored files are laid end to end in the order of their bundles, and cut only where an entry ends. The other files are cut as before, one share for each task, and the stored rows fill the tasks up.
Separate tasks for late files were the plainer way. They would be even only if the planner knew the store's speed, and would yield a twentieth of the rows for their time, which misleads a revision that extrapolates from the first tasks. That was reasoned, not tried.

The plan has stored bytes and rows for each bundle, not for each file, which keeps it at five characters a file. The count of rows corrects the sample only when stages are sized. The rewriter never sees it, so the shelf cannot change a filter.

The stage that samples for the cuts of ranges took single pieces, which missed their files' entries and were fetched from the originals. It takes whole entries now.
Admission's own sample still reads eight places of the originals, about 35 MB.

## A close on the slow store

This is `bench/store/drive.py --close`: 100 million events in 900 files (5.2 GB, seed 58011), TLS, 30 ms a request and 400 MB/s. Nine files are late, one of which corrects another, and one is withdrawn.
Every process of the close is new, the coordinators too. Two workers of two slots, three coordinators and the store shared **four cores of a machine with a load of 50 to 80**.
So this is half of the target's night on half of its cores, wall times are noisy, and the runs were neither three each nor of one build. Bytes and processor seconds are the better guide.
All runs of one pipeline gave equal tables.

| Run | Seconds | Until the scan; the scan | Workers' CPU s | MB through the store | GETs |
|---|---|---|---|---|---|
| `settlement.sql`, 0.15.0 | 48.9, 33.1 | 6.6; 21.8 (the second) | 114, 92 | 5,289, 5,220 | 3,569, 3,496 |
| Its preparation, two times | 25.7, 32.4 | | 68, 78 | 5,194, 5,143 | 3,145, 3,121 |
| Its close, before surveys were stored | 12.7 | 5.4; 3.1 | 31 | 364 | 1,260 |
| Its close, under a profiler | 19.0 | 7.0; 4.6 | 37 | 380 | 386 |
| Its preparation with a list of checksums, last build | 39.3 | | 71 | 10,742 | 8,096 |
| **Its close with that list, last build** | **9.9** | 4.3; 1.9 | 19.5 | 420 | 444 |
| `many-nights.sql`, 0.15.0 | 33.8 | 5.7; 21.5 | 87 | 5,286 | 3,443 |
| Its close with the misjudged filter, at a load of 160 | 42.8 | revised | 93 | 409 | 422 |
| Its preparation, last build | 18.5 | | 41 | 5,148 | 3,097 |
| **Its close, last build** | **9.5** | 2.8; 1.7 | 19.6 | 268 | 248 |

The stored rows take 148 MB, or 2.9% of the files. Without a list, preparation and close together move 1.02 to 1.07 times the bytes of one run of 0.15.0, where 1.15 is allowed.
**The close takes 0.28 to 0.30 of the baseline's time here, and the target is a sixth.** The baseline had no list of checksums. That is a miss on this machine, and the target's own size and shape were not measured.

What is left is not the store. The last close's 268 MB need 0.7 s of the link. Its processes used 30 CPU seconds, which is 7.5 s of four cores:

| CPU seconds | For |
|---|---|
| 7.9 | Tasks and folding, the only part that is the night's work |
| 7.7 | Three new coordinators, which bind, plan and compile |
| 5.2 | The workers' compilers |
| 3.3 | Requests and the exchange |
| 3.2 | The workers' other threads |
| 2.8 | The store |

Before workers compiled the ciphers early, decrypting was 38% of a close's samples, and requests took 11 CPU seconds in place of 2 to 3.

## The leader at 86,400 files

The files were tiny (2 GB in all) and without TLS, so that only their number counts. The preparation took 65 s, with two GETs a file and 173 PUTs. The close took 16.8 s on new processes, and a second run 10.5 s.
The new leader's heap held about 220 MB after admission, and under 500 MB during the run.

| Milliseconds of admission | Listing and stored surveys | Pinning | Finding stored rows | Planning | Encoding and the ledger | All |
|---|---|---|---|---|---|---|
| A new leader | 3,834 | 2,349 | 1,809 | 1,077 | 683 | 10,041 |
| Its second run | 3,351 | 1,227 | 1,270 | 578 | 556 | 7,195 |

A fifth of the leader's samples were names, at about a kilobyte of UTF-16 each. They now hash Latin-1 texts as bytes, and a digest in place of each class's name. Half of the planning summed the source's rows for each estimate, which is done once now.
Neither gain was measured again. My first short encoding gave all lone surrogates one name. `NameTest` caught it, but my script went on past the failure, and the main branch had it for nine minutes.

## Not built

- **The hard night** gained only stored surveys and checksums, until [piles](piles.md). The design's second entry for each file needs a rewrite of the dedup, with a way back to the originals on a full tie.
- **Partitioned rows.** With 384 partitions and 1,500 bundles a close would make 576,000 requests of 80 kB (arithmetic), so bundles would first have to be merged.
- **Filters that only DuckDB can test** are left to the run, although `explain` lists them among the stored filter's terms. A source with no other is read in part, and then given up.

## The finer rules in 0.17.0

### A filter that has to wait

A row that fails a filter after a dedup may still replace one that passes, so it cannot be dropped ahead. A run scans such a source twice: for
the keys of the passing rows, and then for all rows of those keys. `prepare` stores the passing rows apart, which is all that the first scan needs.

It sorts the others into piles by the key column that has the most values, up to 64, such as a leg or a step. The second scan fetches only the piles whose
value some passing row has. If every key column has more values, or passing rows have them all, it fetches every row, and gains only the first scan and the smaller encoding.

These rows take about half as many bytes as their Parquet files, so give `RECKON_WORK_GIB` room for a whole night. Only `prepare` stores them.

### Beside other work

Workers prepare only while they have no task. When a run's first task comes, they store what they have finished and give the other files
back. So `prepare` waits for as long as every worker is busy.

A file that cannot be opened, such as a half-written Parquet file, is named and left for the next pass. So is one that changes while it is read.

With `--expect`, it compares the files that are there with their listed sizes and checksums. Missing files are no fault yet.
A file is read once for both its rows and its checksum, unless it is too large to hold: over 128 MB, or an eighth of the worker's heap for each core.

| Field | Metric | Meaning |
|---|---|---|
| `files`, `bytes` | `reckon_prepare_files` | What has arrived, of the sources that can be prepared |
| `prepared_files`, `prepared_bytes` | `reckon_prepare_ready_files`, `reckon_prepare_left_bytes` | How much of that is prepared. The second metric is the size of the rest. |
| `new_files`, `fetched_bytes`, `seconds` | | What this command has added, read and taken |
| `stored_bytes` | | What the prepared rows take |
| `pending_files` | | Files that wait for an idle worker |
| `arriving_files` | | Files that were still changing |
| `large_files` | | Files whose rows would save under half of their bytes, or that have a line in doubt. Once a gigabyte and a twentieth of a source are such, and little else, the rest are counted here unread. |
| `failed_files`, `problems` | `reckon_prepare_problems` | What may fail the run. The first 100 are listed, each with its `error` and perhaps its `path`. |
| `unreadable_files`, `unreadable` | `reckon_prepare_unreadable_files` | Files that cannot be opened. They are not counted in `files`. |
| `sources` | | Each `source` with its `files` and `prepared_files`, or `why_not` |
| `listed` | `reckon_prepare_listed_timestamp_seconds` | When the input was listed. Alert if it stops moving during the evening. |
| `waiting_for` | | With `--watch`, the path that has no file yet |
