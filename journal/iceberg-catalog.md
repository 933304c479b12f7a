# The Iceberg catalog: where its snapshots are kept

## The problem

Analysts read the warehouse with a glob, which also counts replaced nights: 62 million of revenue for a true 42 million
in one trial. A prototype showed that Spark and pyiceberg read our files through a read-only REST catalog. What it left
open was the order of snapshots. Readers must never get an older one after a newer, across failovers and `recover`, and no
night may wait for the catalog.

## Options

| Option | For | Against |
|---|---|---|
| Record namespaces, schemas and field ids in the ledger, with the log index as snapshot id | One order for free | `recover` rebuilds the ledger from the warehouse and its indexes start again, so ids would go backwards. Everything would need a second copy in the warehouse. Schema checks would move into the commit. |
| Derive everything at each request | Nothing stored | A run's record has neither the place of its commit nor that of its retirement, so there is a present but no history: no pins, no tags. Field ids would shift when the first night is retired. |
| **A numbered, write-once history in the warehouse** | No change of the ledger. It outlasts `recover` with the same ids. | One listing a request |

Only the third was built. Its whole argument is an order of reads: a writer reads the last version, *then* the ledger
through a majority, then creates the next number. So a later version shows a later moment, whoever wrote it. A request does
the same two reads, and writes the snapshot itself if they differ. That removed two hooks that were planned. `retire` needs
none, since it is in the ledger before it deletes and every request reads the ledger. The commit needs none either.

Old versions are deleted, which reopens their numbers to a leader that wakes late. Its write succeeds, and a sweep by what it
believes would delete live manifests. So the latest version is always found by listing, never remembered from a write.

A snapshot's id is its time in milliseconds, or the id before plus one. A counter would make a pin of a dropped and
recreated namespace resolve to other rows.

## What the readers taught us

- **Spark's incremental read can be made to fail.** It silently skips `overwrite` snapshots, but insists that its start is
  an ancestor. A snapshot that removes a run therefore has no parent.
- **A refused insert writes its files first,** under the table's `location`. That is now below `/dev/null`.
- **Followers relay and do not redirect.** A reader is configured with one address, and HTTP clients drop the token at a
  redirect to another host. The redirect was not tried.
- **Filters are bound to the current schema,** also for an earlier snapshot. A table lists only the snapshots whose types
  widen to the current ones. The others are reached through a pinned namespace, whose current schema is theirs.
- pyiceberg fails loudly if a filter's literal has more digits than an older night's decimal. We left that.
- We expected Spark to skip row groups with NaN under `v > 5`. With both of our writers it does not.

Iceberg's library writes the manifests, schemas and name mapping. Its writer of manifest lists is not public, and its
builder of table metadata chooses ids and times itself, so those two are filled in from the library's schemas.

## What a second look found

**A lost file stayed lost.** The history named a manifest, nothing looked whether it was there, and every later snapshot
listed it again. The upkeep now lists the folder, and starts the snapshots anew if a file is missing. Writing that one file
again would keep the pins, but lists record each manifest's length, which another release of the library need not reproduce.
Requests do not list, since 2,500 nights have 18,000 files.

**Milliseconds inside a list, map or struct passed as `TIMESTAMP`,** because DuckDB describes them so. The leaves of the
Parquet schema decide now, and the table is refused, as it is for a flat column.

**The fault test allowed a 404 for an expired pin, but never demanded one,** and it asked only for the latest pin. It now asks every
coordinator for every pin, after `retire` and after `recover`, and counts a retirement as known once its first file is gone. We
planted five faults in the catalog, one at a time:

| Planted fault | Caught as |
|---|---|
| Requests do not read the ledger | Step 1 seen after step 2 was known |
| A replaced night stays for one snapshot | Rows that no step has |
| A pin is ignored | Another snapshot than the pinned one |
| `retire` expires nothing | 200 for a pin that holds the run (a new check) |
| `retire` expires everything | 404 for a pin without the run (a new check) |

The real catalog passes, and so did one run of a copy of the test with its warehouse on MinIO.

**That test polls with a client of our own.** Spark and pyiceberg themselves now poll too, in `PollingCases`. They ask all three coordinators while three nights
are published and replaced, and the leader is killed during each night. Every answer must hold whole nights and be no older than the last, and both
tables of a pinned namespace must agree.

The readers' tests reach MinIO through a TLS gateway (`TlsGateway`), as through a load balancer. So they speak TLS to the store as well as to the catalog,
but MinIO's own TLS is not used.

## Measured

2,500 real runs of seven one-row tables, published into a folder with the namespace in place. 32 shared cores at a load
of about 110, so these are upper bounds.

| | Seconds |
|---|---|
| pyiceberg's `load_table`, first with its imports, then five more | 0.65, then 0.11 to 0.15 |
| The same through a follower | 0.09 to 0.11 |
| The same, asked at the moment that the leader is killed | 1.9, without an error |
| Reading one night by `run_key` | 0.06 |
| Planning a scan of all nights in pyiceberg | 5.8 |
| `namespace create` over all 2,500, `namespace drop` | 9.7, 4.1 |

The metadata took 203 MB in 18,207 files, of which the lists of 100 snapshots are 63 MB. Keeping every snapshot would grow
with the square of the nights, to about 800 MB. The full scan opens one manifest a night. Merging old manifests would mend
that, at the price of rewriting one at each replacement; it was not built.

### What a namespace adds to a night

This comes from the same 25 rounds of `bench/iceberg.py` as [the scan's figures](iceberg-scan.md#measured): 200 million events on 8 quiet cores, with `6b89b58c`.
One cluster runs the job under a key that its namespace serves, and under one that it does not.

| Key | Median seconds from submit to visible | Range |
|---|---|---|
| Outside the namespace | 3.34 | 2.65 to 3.78 |
| In the namespace | 3.17 | 2.66 to 3.68 |

Within a round the served run took **0.070 s less on average, with a standard error of 0.036 s.** We know no way for a namespace to speed a run up, and take that for chance.
The 95% interval is -4.4% to +0.1%, so the target of under 2% is met. The catalog writes its snapshot after the commit. The script waits for that
between runs, so the figure leaves out what it would cost a run that followed at once.

On a loaded machine, medians of 15 runs had been 1.66 s against 1.60 s on 20 million events, and 2.49 s against 2.69 s on 70 million, which could not resolve 2%.

## The finer rules in 0.17.0

A snapshot has the tag `after-KEY` of the latest run that it added, so `VERSION AS OF 'after-night-2027-01-04'` works too. Runs
that are older than the namespace, or come within a moment of each other, share a snapshot. The latest 100 are kept.
`TIMESTAMP AS OF` reaches back only to the last gap that expired snapshots have left.

Spark's incremental read (`start-snapshot-id` or `start-timestamp`) fails if a replacement or retirement lies in its range, since it could not
take rows back. So it does once the metadata has been made again. Read the whole table then, and go on from that snapshot.
Without a start, `TABLE.changes` reaches back only over the kept snapshots, so take a first load from the table itself.

### Partitions and bounds

A table is partitioned by `run_key`, and by the columns of each night's `PARTITIONED BY`. So a filter on one day plans only that day's files.
Nights may differ in their partitions. An earlier snapshot is no longer served once the current one lacks a column that it was partitioned by.

Each file also has the bounds of its `BIGINT`s, dates, timestamps, decimals of up to 18 digits and texts of up to 64 bytes, by which readers skip files of any table.
Smaller integers have none, because pyiceberg would fail on them once a night widens the column. Runs that an earlier release has put into a namespace have no bounds there until you drop and create it.

### Types and changing columns

Columns match by name, whatever its case. One that a night lacks is NULL there. An integer may widen to `BIGINT`,
and a decimal to more digits of the same scale. `UUID` is served as 16 bytes.
Spark refuses to select a column that has the name of one of Iceberg's own, such as `_file` or `_pos`, so give it another name.

The catalog refuses a table that a reader would get wrong, and `status` says why. The night is published all the same, and
the other tables are served. Change the pipeline, and replace or retire the runs that have the column.

| Refused | Cure |
|---|---|
| Unsigned integers | Cast to `INTEGER`, `BIGINT` or `DECIMAL(20,0)` |
| `TIME`, `TIMESTAMP_NS`, and the `TIMESTAMP_MS`, `TIMETZ` and `INTERVAL` of earlier releases | Cast to `VARCHAR` or `TIMESTAMP` |
| A list or map of structs | Unnest it, or cast it to `JSON` |
| An array of fixed size with NULLs, as releases up to 0.2.0 wrote it | Replace the run |
| `FLOAT` in one night and `DOUBLE` in another | Cast to `DOUBLE` |
| Any other change of type between nights, such as a decimal's scale | Cast to the earlier type, or give the new runs keys and a namespace of their own |
| A column named `run_key`, or two whose names differ only in case | Rename it |

### Upkeep

`reckon namespace list` shows the namespaces, and `reckon namespace drop NAME` removes one without touching its runs. They
are kept in the warehouse, in `.reckon/namespaces/`. Their metadata is in `.reckon/iceberg/`. If any of it is lost, or
the warehouse is moved, it is made again, without the earlier snapshots.
If a run's files are lost before they are in a snapshot, the namespace answers 503 and names the run, until you restore or retire it.

## The key is in the files

Up to 0.18.0 readers got the published files, and `run_key` was only a partition's value, as Iceberg's specification allows. pyiceberg 0.11 uses that value only for a column that is selected. Otherwise its filter sees NULL, and a night has no rows.

| Option | Verdict |
|---|---|
| Something in the metadata | By pyiceberg's source there is nothing. Its filter takes the file's column, the partition of a selected column, or one default for the whole table. No default makes `=` fail either. |
| Write the key into published files | It would show in `published/` and in every reader of the folder, and mend no earlier night. |
| Serve no `run_key` | It breaks every reader that uses it. |
| Rewrite each file with DuckDB | The leader would decode every row, and types might change. |
| Copy each file's bytes, with one more column behind them | Chosen. `AddedColumn` adds a dictionary of one value for each row group, and splices the footer. |

The price is high: served tables take their space twice in each namespace, the leader reads and writes every served byte once, and a reader that comes sooner waits for that. On S3 the bytes pass through the leader's temporary folder.
None of this was timed at full size. In a folder, the leader refuses to take more than half of the free space. If pyiceberg mends its filter, the copies can go again.

A copy's name follows from its original, so a new leader goes on where the last one stopped. Copies go when their run is retired or leaves the kept snapshots. The catalog's upkeep and `namespace list` make lost ones again, and each check of a run [damaged ones](bugs/damaged-served-copy.md).
