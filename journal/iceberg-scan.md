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
