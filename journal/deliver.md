# Delivering a run

**The problem.** In a trial of 0.15.0 as a data engineer would use it, the glue into PostgreSQL was 14 lines, but exactly-once delivery and corrections became the user's code.
Rewriting the rows into a lake took two commits, which lost the atomicity that Reckon is for.

**The record lies in the target.** No target can join Reckon's commit. A record in the ledger would leave a gap between two commits, and be wrong after the target is restored from a backup.
So each target commits its own record with the rows, and an attempt never asks what became of another: it reads the record.

## PostgreSQL

- **One advisory lock for each database,** under READ COMMITTED. The record's primary key alone would stop a second attempt of one run, but not two first deliveries that both create a table, nor a run that races its own
  replacement. Deliveries of different runs therefore take turns, which has not been measured.
- **A record for each table, in that table's schema.** One record table found by the search path would differ between two roles that reach the same target.
- **Old rows are found by `run_key`.** Deleting by equal values would need the old run's files, which may be retired, and could take another night's equal row. The count must match the record.
  The client follows `replaces` to its end, since a version in between may never have been delivered.
- **Types are checked before COPY.** PostgreSQL rounds `numeric(p,s)` and `timestamp(p)`, drops a zone, and cuts the last spaces of a `varchar(n)` and anything beyond 63 bytes of a `name`, all silently. A staging table and a comparison there
  would write every row twice; that was not built. `Fit` lists the allowed pairs, and DuckDB looks at each value only where the target keeps less.

DuckDB writes CSV into a named pipe, and the driver's COPY takes it from there, so nothing rests on a disk. Ten million rows of six columns (615 MB as CSV) went into a table without an index of PostgreSQL 18 on loopback,
alternately with psql from a ready CSV file. The machine had a load of over 100 on 32 cores. The times of `deliver` include its start and both checks of the bytes.

| Round | psql's `\copy` | `deliver` | Ratio | Its processor time, and resident memory |
|---|---|---|---|---|
| 1 | 16.2 s | 16.1 s | 0.99 | 9.0 s, 384 MB |
| 2 | 15.4 s | 18.2 s | 1.18 | 10.2 s, 384 MB |
| 3 | 16.5 s | 18.2 s | 1.10 | 9.8 s, 384 MB |

Both tables had the same sum of row hashes, and a repeat took 1.3 s. The server's one process sets the pace, and one transaction cannot use more, so binary COPY was not tried.

A later measurement had 10.1 million rows of seven columns, from a partitioned table of 47 files, under a load of about 85. psql took 23.0, 24.5 and 24.2 s, and `deliver` 32.0, 28.9 and 30.6 s
in 370 MB. Those ratios of 1.39, 1.18 and 1.26 are worse, and still within the target of 1.5. The first round's sums of row hashes were equal.

`bench/deliver.py` now repeats that measurement. On a quiet machine of 32 cores, with PostgreSQL 18.6 in memory and a new seed each time, ten million rows of seven columns (741 MB as CSV) took these times. psql always went first.

| psql's `\copy` | 14.8 s | 14.0 s | 14.6 s | 14.1 s | 14.0 s |
|---|---|---|---|---|---|
| `deliver` | 17.3 s | 15.1 s | 15.8 s | 14.5 s | 14.7 s |
| Ratio | 1.17 | 1.07 | 1.08 | 1.03 | 1.05 |

Each pair of tables had the same sum of row hashes. Those runs gave 1.1 to 1.2 GB of memory, which was the script's own: Linux hands a parent's peak on to its child. With that mended, on a busy machine,
2 million rows took 200 MB and 20 million 463 MB, in one run each. Their ratios were 1.64 and 1.08, since the command's start costs about a second. A run of 30 million rows was cut off by its time limit, and gave no figure.

## CSV

DuckDB's `PARTITION_BY` names folders in its own way and may write several files for a value, and one query for each value reads the table that often. So each row gets its value in hexadecimal as a first field, and `SplitFiles`
deals the stream out in one pass. The same ten million rows went into 41 files in 29.8 s and 837 MB, in one run under that load. A signed plain number is no formula, or every `-5` in a text column would be refused.
[The place](extract.md#whole-or-absent) is that of an extract.

## Iceberg

- **The record is a table property.** A snapshot's summary expires. REST has no condition on a property, but every delivery also moves the main branch, even without rows, and the commit is on condition of that branch.
- **The library's own commit is not used.** After a conflict it applies the same append to the newer state, which may hold this very run. Each attempt commits once, and then reads the records again.
- **Nothing is deleted after a failure.** The HTTP client may repeat a request, so even a conflict can be the answer to one's own success.
- **Partitions come from Iceberg's transforms,** which DuckDB calls for each row. In SQL they would be written twice, and buckets need Murmur3. With that Java call for each row, three million rows of three columns took 5.6 s into 40 partitions and 15.5 s into 900, with one file each, in single runs under load.
- **Types go by `Fit`,** through the type of PostgreSQL that has the same values.
- **Old rows go as whole files,** which the bounds or partitions of `run_key` identify. After a compaction that is refused, since rewriting a lake's files means applying its delete files too.

The tests use Iceberg's own REST servlet over its catalog in memory, and pyiceberg makes and reads the tables. That servlet checks all conditions of a transaction and then commits table by table, so the tests show that Reckon
sends one request, and not that a given catalog is atomic. Once, outside the tests, Spark 4.1 also read a table in buckets and days with decimals of 4, 12 and 20 digits, and gave Python's sums.

## One plan for both targets

0.18.0 lost, left and doubled rows in six ways with one cause: each target decided by itself, from keys and names, what a correction meant. Now the cluster's answer to `output` has a `handover`, with the
id and the tables of every version. A target only resolves names to tables and says what each has (`Holder`). `Changes` decides, and refuses unless records, ids and rows agree.

| Question | Chosen | What lost |
|---|---|---|
| Where are PostgreSQL's records sought? | In the `--schema`, or on the search path | All schemas of the database. One run may be delivered to two schemas on purpose, and two clusters may have a schema each with the same keys. |
| Old rows lie in a table that another hides on the path | Refused, unless the one in front has got that run too | Deleting them, since they may be another role's delivery |
| A repeat finds fewer rows than were delivered | None is a refusal, and some is a note | Refusing any difference, which would fail a scheduler after one row was erased on request |
| A role may not select `run_key` | Refused, with the `GRANT` | Passing, which would be a guard that stops looking |
| A lake's table was renamed | A deletion lists the namespace, since the records go with the table | Only the versions' names, which leaves the rows silently |
| Was a lake rolled back? | Its line of snapshots has an older one, and not the delivery's | A line that ends without a parent. pyiceberg clears the parent when it expires a snapshot. |

Records are as they were, but for a sequence number in a lake's, so those of 0.18.0 are read unchanged (`ReleasedRecordsTest`). Their `replaces` has only keys. That is enough, since a record that corrects one of
these keys without being one of these versions is refused whoever wrote it. The count by `run_key` was not timed on a large table.

## Killing the command

Connections had been cut at each step, but within one process, and only one delivery to PostgreSQL had been killed. `KilledDeliveriesTest` puts a proxy before each of a target's servers, and kills the command instead of passing the nth answer.
The next attempt gets one answer more. The run is a correction with `--old-rows delete`, which has the most steps: in 0.18.0, 34 for PostgreSQL and 24 for a lake on S3. After each kill both tables must have the old run, or both the new one.
The test also runs two commands at once, and loses a commit's answer to one that lives on. It found no fault. It holds a lock around the catalog's servlet, which would otherwise show half of a transaction.
Deliveries of CSV are not killed as processes; `PlaceTest` stops them within one.

## Mistakes

The module's first version depended on a test jar outside the profile `with-tests`. Every test passed, but the launcher, which builds without tests, could not resolve it.

The test of two deliveries at once hung in its fourth repetition, while other test processes shared its temporary folder: one delivery had ended early. The second `OwnedFolder` of a process tried the first one's lock,
and closing that channel gave the lock up, so any other process could sweep the folder. `/proc/locks` confirmed the lost lock; the delivery's own error was not captured. A process now passes over its own folders.
