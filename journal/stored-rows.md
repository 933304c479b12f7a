# Stored rows and facts, as built

[The design](stored-work.md) was made by reading. This entry says what building changed, and what was measured. Sums are marked as **arithmetic**.

## What changed, and why

| The design had | It became | Because |
|---|---|---|
| The shelf in `WAREHOUSE/.reckon/work/` | `WAREHOUSE.work/`, beside it | On S3 the records are listed by prefix, `hasTraces` takes any name there for use, and backups copy them. A sibling needed no change to any of those, nor to earlier releases. It costs a right on one more prefix. |
| Two objects a bundle | One, whose name says where its index begins | Half the writes, no order between them, and a listing gives ages and sizes. |
| An entry for each piece | An entry for each split, named by its first piece | A scan knows no piece's end, and a hash of what it read exists only for a split. Entries by piece would have tripled the index and the run's record. A large file becomes a chain, which the planner cuts only at its links. |
| The planner decides whether storing is cheap | The task does, by the bytes that it has encoded | An estimate can be far off, and a count cannot. A scan that shrinks too little wastes about one batch of each of three files. |
| `Source.version`, set at admission | A function of the source | The pinning already has the stamps, as a sum of hashes. |
| A file is "some seconds old" | 50 ms, or 2 s where times are whole seconds | The risk is one tick of the folder's clock. Seconds would have made a first run store nothing of a file that had just come. |
| Facts for CSV | None | A file's layout is that of a voter in its share of the listing, so it is no fact of that file. |
| Hints are enough | A bundle's name also has a mark of its run and task | See below. |

**Hints are as old as the plan.** Checkpoints leave out a scan whose rows are on the shelf. But a task that ran again after its worker was lost knew only the bundles from before admission, and read
the files again. Three ways were weighed:

| Way | Against it |
|---|---|
| The leader passes on the bundle from the first report | It is lost with the leader, in the very night that matters. |
| Each task lists its own mark | 40 listings a second from 128 slots (arithmetic), and a round trip before every scan. |
| **A worker lists its run's bundles, at most every 2 s** | It misses what is newer. It waits 1 s at most, and only for a task with 8 MB that has no hint. |

**Facts come a few at a time.** `prepare --watch` would leave a bundle for each pass, thousands in three days, and a new leader reads every index. So a writer joins a group's bundles of under 1 MB
once there are 17. A reader at that moment may miss them, and opens those files again. Rows are never joined, since plans name their bundles.

**A verified checksum is only a name.** The name has the checksum, so the index answers and no entry is read. A mismatch is never stored, and is found and worded as before.

**A first survey also goes through its facts.** A fact has each column's share of the bytes in 16 bits. Otherwise the second run would have had slightly other estimates than the first.

## What it gains and costs (measured)

This is `settlement.sql` on 100 million events (seed 58017, 902 files) at `171e82ef`, by `bench/store/drive.py`, with the warehouse on the same store. It is half of the usual slow store: 200 MB/s in all,
and one worker of four slots. **The store and all nodes shared four cores, on a machine of 32 whose load was 41 to 200,** so trust the bytes more than the seconds. The rows ran in turn, three times. All 16 runs had equal tables.

| | Seconds | Of which the scan | MB through the store | The worker's CPU seconds |
|---|---|---|---|---|
| 0.15.0 | 40.6, 34.9, 37.8 | 31.2, 29.4, 30.0 | 5,646 to 5,780 | 78, 49, 63 |
| `--without reuse` | 31.7, 31.4, 34.7 | 25.2, 25.2, 25.3 | 5,142 to 5,150 | 36, 39, 54 |
| A first run, which stores | 32.5, 33.2, 32.5 | 26.1, 26.1, 25.9 | 5,284 | 42, 48, 41 |
| The same night again, on warm nodes | 5.3, 5.3, 5.7 | 1.1, 1.3, 1.2 | 230 | 7, 7, 8 |
| `prepare`, of 99% | 33.6, 30.0, 29.3 | | 5,116 to 5,145 | 56, 43, 41 |
| Its close, on new nodes | 10.1, 6.6, 7.0 | 2.1, 1.4, 1.6 | 328, 274, 273 | 21, 12, 13 |
| `prepare` with a list of checksums, once | 57.8 | | 10,575 | 77 |
| Its close with that list | 8.1 | 1.8 | 332 | 16 |

The step from the first line to the second comes of other changes, so reuse alone is to be read against the second.

- **The close took a fourth to a fifth of the baseline, and missed the sixth.** Its bytes need 1.4 s. Of the 7.0 s, 2.0 were admission on a cold leader, 1.6 the scan, and 3.4 the later stages, the output and the client. Those do not shrink with stored rows.
- Preparation and close together moved 1.05 to 1.06 times the bytes of one run, where 1.15 is allowed. The rows took 147 MB, or 2.9% of the scan.
- Storing made the scan 3% longer, which is its upload's share of the store. The whole run's times do not show that through their noise. Only this one share was timed, so the limit of an eighth is a guess:
  at the limit, on a store that is the bottleneck, it would cost 12% (arithmetic).
- A list of checksums has `prepare` read each file twice, once to verify and once to scan. One reading could do both.
- Fetching and unpacking the rows was under a tenth of the worker's Java samples in a close, though each byte is copied three times. So that was left.

`many-nights.sql` and CSV were only counted, in a folder, after 9 late files of 900. The second run fetched 6.5 MB of 183, and 5.0 MB of 360.

**With 85,417 tiny files,** all prepared, a second pass of `prepare` made 199 GETs in place of 171,540. A new leader admitted the close in 17.3 s, and then in 12.6 and 10.2 s, at a load of 57.
Looking for the rows took 2 to 3.6 s of that, mostly for hashing a name for each file. The encoding has since been shortened, which was not timed here.

## What is left as it was

- Admission still takes its sample from eight files. That overlaps binding, and was mostly waited for under 0.1 s, once for 0.8 s. Its places move with every late file, so stored samples would miss at the close.
- CSV's verdict on a line that may be a total or a note depends on the rows that pass around it, and so on the filter and the split. Stored rows keep the verdict of the scan that stored them. Refusing to store
  such files would have shut out every file with a trailer. [That was a wrong answer](bugs/stored-rows-hid-a-total.md), and they are now shut out.
- Stored rows move splits, so the last bits of a statistic over a window's frame can differ, as between any two plans.
- The hard night gains only facts. Partitioned rows and an early dedup were not tried.

## The test of stories

`StoriesTest` makes 16 kinds of change in a seed's order, damages the shelf, prepares, lets a preparation die, and moves the splits. Each run must have the reference's rows, and the error and the record of a run without a shelf.
Fourteen shelves live through the same story. The names of thirteen lack one part each, and each of those must go wrong:

| Left out | Shown by |
|---|---|
| The stable scan; its filter; its columns | Another variable; another column or a widened type |
| The stamp of rows | A correction with the same size, footer and time: 227 wrong rows |
| The first piece | Moved splits: 304 rows missing |
| The pin, its layout, its dialect; the time zone | Another `nullstr`; one text in two zones |
| The stamp and the options of a survey | A small file corrected; `binary_as_string` |
| The stamp and the checksum of a verification | A correction under the old list; a wrong list |

**The design's guess that every part can be shown was wrong.** In a folder the stamp has the inode, so it also tells the place, path, size and time. Nine parts matter only where ETags of different objects are equal.
Twelve more keep apart what gives the same rows, or change only together with another part in these stories. The test listed both sets, and fails for a new part that is in none.

**Later, most of those 21 were shown after all,** by leaving parts out together. Without the stamp, the place of a file must still keep two roots apart, and without both the run must go wrong. Each part now has one change of its own on new shelves,
so the random story needs only two shelves, and no spare seeds. That shows 18 more. `Scope.project` and `Scope.build` go wrong by being found at all, since their rows are the same.
Three are redundant, and the story goes right without all of them: a file's format, which its dialect's class repeats; the format of surveys, which is always Parquet; and the id of a layout, whose loss is a miss.

In the rewrite, four parts at first seemed shown by their rows, when only the run's record differed: an earlier change had switched to a column that corrections left alone.
The stories now have JSON, Avro with piles, and exclusions. They also store and restore tasks under the real names of stages, but by a small class of the test, and not through the scheduler.
In place of a mutant that stores a sieved scan, `WhatIsStoredTest` asserts that such a scan stores nothing.

`RandomPipelinesTest` runs its pipelines with one shelf for all, while files are rewritten, added and withdrawn. Of 200 seeds, 194 of the 249 plans read stored rows, and none differed.

The first run on a cluster failed five times in a row, since the encoder of names knew no `Format`. It still refuses unknown classes, because a guess at their equality could give a wrong row.

### Partitions, a bucket and early scans

The stories' main table is now `PARTITIONED BY` a column that changes, and no file may hold two values. Most scans begin before their turn; some never get it, and for others the shelf is damaged while they wait.
Only a bucket's files are fetched early, so one story reads a copy of its input from MinIO, in a process of its own.

- **The first version fetched nothing early,** which only its own count showed. A scan under an aggregate with keys, or in a step that two others read, takes memory or a slot before it is opened. That costs such scans
  their head start, and is left as it is. Each step of a story now draws whether its table is aggregated.
- **Seed 1 failed, and the test was wrong.** A small CSV file was spoilt and mended to the same bytes and time. A checkpoint knows a file of up to 256 KiB by its bytes, so it was rightly used, and its record had the earlier
  copy's stamp. The story now accepts that only in a run with checkpoints, for such a file, and if the record's CRC is that of the present bytes.
