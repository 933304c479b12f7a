# Reading Iceberg tables

## The problem

Events lie in a lake, and a table's folder also holds removed and uncommitted rows, so Reckon refused it. A reader must
take the files from one snapshot, keep that snapshot for as long as the key lives, and not open years of files for one day.

## A table is a source of Parquet files

The leader has Iceberg's library choose the files and their deletes, and pins them like any others. Workers know nothing
of manifests. Each file's layout is renamed at admission to the names that its field ids have now, so the scan still
matches by name. A dropped field gets a name that no column can have, since a later column may reuse its old one.

**The snapshot is recorded by pinning its metadata file,** as a file without pieces. The alternative was a new field in the
run's profile, the receipt and the plan. As a pinned file it is in the digest and the input record for free. One lookup, of
what the key's run has pinned, then serves a run that is planned again, a repeated key and the reference.

**Workers read the deletes.** Resolving them on the leader would put every deleted position into the plan, which goes
through the ledger and to every worker. The price is that a delete file of a whole partition is read once for each split.

## Skipping files

Filters reach their scans only in the rewriter, which runs after the input is pinned.

| Option | Why not |
|---|---|
| Give workers each file's bounds | Admission would still read every footer, and the plan would hold every file. |
| Take the `WHERE` next to the call | It misses filters that come through views, as the settlement job writes them. |
| **Bind on the schema alone, move the filters, then pin** | Chosen. It runs the first half of the rewriter twice. |

Only the last was built. It always uses the default rules and no statistics, or a repeat with `--plan naive` would pin other
files and be refused. We overlooked that `now()` is folded into such filters too: a repeat on the next day would have chosen other
files. A repeat is therefore planned for its run's time. At first that held only for committed runs, so a client that
asked again while its run was open was told that the key had other files. If the run fails while its repeat is planned, the
repeat is a new run and is planned again. The reference skips no file, so it checks this.

For a table of a catalog, the highest number in its folder may be a commit that failed. We refuse to guess, and ask for the
catalog, a hint file or the metadata file.

## Measured

    python bench/iceberg.py DIR --events 2e8 --seed 71903 --rounds 25

This is `6b89b58c` on a quiet AMD EPYC (Zen 3), with four workers of two slots on 8 cores. The settlement job reads the generator's files
through `read_parquet`, and through a table that imports the very same files and has no deletes. It lacks its unique index, so that one cluster
can settle the day again and again. Each of 25 rounds, after two to warm up, runs both in random order. The last run of each equalled the reference.

| Input | Median seconds from submit to visible | Range |
|---|---|---|
| Plain files | 3.34 | 2.65 to 3.78 |
| Table | 3.31 | 2.79 to 4.02 |

The medians flatter the table, since the machine's speed drifts by more than the difference. Within a round the table took **0.085 s longer on average, with a
standard error of 0.043 s.** That is 1.03 times the plain run, and at most 1.05 within two standard errors, so the target of 1.1 is met.

Earlier series ran on two workers, on a machine at a load of 50 or more. These are medians of 15 runs, and the only figures with deletes.

| Events | Plain | Table | Table with 1% of the rows in deletion vectors |
|---|---|---|---|
| 20 million, in 37 files that Spark wrote | 1.60 | 1.78 | 1.77 |
| 70 million, in the generator's 900 files | 2.69 | 2.82 | |

That is 1.11 and 1.05 times. A series of 8 on the small night, in fixed order at a load of 90 to 150, gave 1.30.
On the small night the plans are equal, and the difference is about 0.1 s of admission: a table's sample cannot be taken beside the
binding, since its files are not chosen yet. Sampling all files on speculation would win that back only for tables that
no filter narrows, so we left it.

## Not built

Equality deletes are refused by name. Applying them is an anti-join by sequence number, which belongs in the plan and not in
the scan, since Flink's delete files can be as large as the data.

## The finer rules in 0.17.0

`iceberg_scan` reads a table of format 1, 2 or 3, in a folder or on S3. All of its files must lie under `--input`; a table whose
folder was copied there is read from the copy. Columns match by field id, and position deletes and deletion vectors are
applied. Files whose partitions or bounds rule them out for the pipeline's filters are never opened.
A table with a name mapping may have imported files, so only its partitions rule files out. A transform that Reckon does not know, such as one of several columns, rules out none.
The table's type says whether a stored time has a zone. An unsigned integer fails the run only if it does not fit that type.

| Call | Reads |
|---|---|
| `iceberg_scan('raw/events')` | The latest version of a table that has no catalog, or else the one that its `version-hint.text` names, which must be the latest |
| `iceberg_scan('raw.events', catalog = 'lake')` | The version that a REST catalog calls current |
| `iceberg_scan('raw/events/metadata/FILE.metadata.json')` | That version, for a table of any other catalog |
| Any of them with `snapshot_from_id = N` | An earlier snapshot |

For `catalog = 'lake'`, start the coordinators with `RECKON_CATALOG_LAKE_URI`, and if the catalog needs them
`RECKON_CATALOG_LAKE_TOKEN` (a bearer token) and `RECKON_CATALOG_LAKE_WAREHOUSE`. Reckon exchanges no OAuth secret and signs no
request to a catalog, and it reads the files with the nodes' own credentials. It follows the `uri`, `prefix` and `namespace-separator`
that the catalog's configuration gives, but never from HTTPS to HTTP. A table is refused if the catalog demands its own scan planning, a row filter or masked columns for that token.

A run pins the snapshot at admission, and keeps it through faults, while it waits, and when its key is repeated. The
metadata file and the files of deletes count among its input files. If the table's upkeep deletes one that is needed, the
run fails and names it. `reckon reference --warehouse W --snapshots-of KEY` reads the same snapshots.

These are refused by name: equality deletes, files in ORC or Avro, encrypted tables, a default on a nested field, and input
on the workers' own disks. So is a scan of over a million data files, of over 270 million characters in their paths, or of over 20 million pairs of a data file and a partition's file of
deletes; data files with the same deletes count once. A run is also refused if its workers lack the memory for the list of its files. Each worker of 1 GB has room for about
360,000 files with paths of 320 characters, or 750,000 with paths of 100.
