# Partitioned output

**The problem.** In a trial of 0.15.0 as a data engineer would use it, `day = '1999-01-01'` planned 11 of 11 files of a served Iceberg table, and a lake could not
take the files as they were, since each mixed all entities. [The manual](../docs/formats.md#published-tables) says what is built.

## Where the value is kept

| Option | Outcome |
|---|---|
| Folders such as `day=2027-01-04/`, as Hive and Spark write them | The first design, and not built. Every reader of `KEY/table/*.parquet` would see no rows on the night that the clause is added, and one over many nights would say nothing. On S3 the files lie under their attempts' names anyway. |
| A note in each file's footer | Not built. It needs no new field, but the catalog would open every file, and one lost file would stop a whole namespace. |
| A field of the file's record, with the files side by side | Chosen. `published/`, `output`, `diff`, `deliver`, `query`, corrections and the reference needed no change. |

The field is left out where it is empty, so other runs' manifests and log entries have the bytes that they had, and neither format has a new version.
A namespace's history has format 2, since an earlier release would list a partitioned manifest under the wrong spec.

## Who writes a partition

These counts are arithmetic, for T writers and P partitions.

| Option | Files | The largest writer |
|---|---|---|
| Each task splits the rows that it has | Up to T × P: 256,000 for 128 tasks at the bound | As without the clause |
| Hash by the columns | P | A whole partition, so one task writes a night that is partitioned by day |
| Ranges of the columns, and then of the task that a row comes from (chosen) | Below T + P | Its share and one source task's rows of one value |

The ranges cost a sample and one exchange. A hash of the row would cut finer than the task's index, but every column would pass through DuckDB for it.
A writer sorts its rows by the columns, on disk if they do not fit, so it has one file open. It stores many files side by side, since each takes four syncs or one upload.

Six million rows of six columns were copied by two workers of two slots, in turn, on a machine with a load of 100 to 300. The values are uneven.
The first round's sums of row hashes equalled the input's, and each partitioned file had one value.

| Table | Files | Seconds |
|---|---|---|
| Not partitioned | 8 | 0.99, 0.65, 0.71 |
| 41 partitions | 47 | 2.18, 1.53, 1.87 |
| 725 partitions | 732 | 3.35, 3.01, 2.44 |

So the clause doubles the time of a pipeline that does nothing else. No larger table, and none on S3, was timed.
In one more run a worker was killed after the first 30 files. It took 35 attempts for 25 tasks, and had the same rows.

## The bound

Counting in the leader would have put a rule into the commit, and left the reference without it. So the statement gets a check of its own, which counts the distinct values.
A writer also stops at the bound, since the check may end only after the files are written.

## Iceberg

Each run's manifest has the spec of its own night, and the bounds come from the outlines that the manifests already had, so no file is opened.

- **A wrong guess: that readers follow the specification when a column widens.** pyiceberg 0.11.1 fails with `unpack requires a buffer of 8 bytes` on the bounds of an `int` once the
  column is a `long`. So an `int` has no bounds, and a manifest that is partitioned by one has no summary. Its files are still skipped by their partition.
  Rewriting all manifests at each widening would keep the bounds, and was not built.
- To Java's reader, a summary without bounds means that all values are NULL. So a manifest has all of its summaries or none.
- Spark answers `min` and `max` from bounds, so those of numbers must be values of the file, and not merely enclose them.

In the test, three nights have 17 files. Spark and pyiceberg each plan 4 of them for one day, and none for a day without rows.
