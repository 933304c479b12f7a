# Stored work: one shelf for preparing, reuse and resuming

This is the design from before any of it was built. [Stored rows and facts](stored-rows.md), [preparing](preparing.md) and [checkpoints](checkpoints.md) say where building went another way. Only the table of encodings was **measured** for it. Sums are marked as **arithmetic**. All that it says of today's code was only **read**.

## The problem and the rule

From a bucket, 0.15.0 settles 1.2 billion events in 87 s, of which 79 s fetch rows that the first filter mostly drops. A correction, a missed deadline or a loss of power pays it all again.

Stored work is only a shortcut. **A task gives the same rows and errors whether it finds stored work or not.** Whatever is missing, damaged or late is computed again.
The shelf may change a plan's sizes, but never its filters. It does not even change sizes where [window statistics round by the plan](revised-plans.md).

| Kind | Holds | Spares |
|---|---|---|
| Facts | One file's survey, or a checksum that was verified | Footers at admission, and reading again for `--expect` |
| Rows | A file's rows after the stable filter, as pages **by piece**, with counts and `FileRead`s | The scan |
| Blocks | All that one task sent | That task |
| Results | The `Result`s of a stage's finished tasks | Tasks whose blocks nobody needs any more |
| Notes | What a key's last plan was made from | Planning other stages by accident |

## Names

A name is the SHA-256 of an encoding that walks every component of every record, as `Likeness` does, and fails on an unknown class. Columns, steps and edges are renumbered by first use.
The index of a source is replaced by its content. Estimates, labels, edge modes and hints are left out by one explicit list.

| Name of | Has |
|---|---|
| Everything | The project, a hash of the jars, the JDK's version and the time zone |
| Facts | The format, its options, the resolved root, the path, size and `Store.stamp`; for CSV, whether the file votes |
| Rows | The root and stamp, the whole `Pin`, the kind of `SourceSpec`, the typed columns and the stable filter |
| A stage | Its steps, tasks, splits and routing, its source's version, and the names of the edges that it reads |
| Blocks | The stage's name and the task's index |

In a folder a `Pin` lacks the stamp, so the worker takes it. The pinned fingerprint and time beside it keep out a version that was prepared after admission.
Admission adds `Source.version`, a SHA-256 of all paths, stamps and pinning, Iceberg's deletes included.
A file is stored only if its stamp stood during the read and, in a folder, was some seconds old before it.

A stage's name also has the run's id if it reads `claimed`, `published/` or workers' own disks, or if the pipeline mentions the clock. Readers inherit that, also through a sieve.
**A stage that chooses, numbers or writes has no name, nor has any reader of it.** So two draws cannot mix, and a lost choice is [drawn again as today](lost-choices.md).

**After binding, variables and the clock are plain constants.** That makes names safe, but a filter on `now()` would never hit. A pipeline that mentions the clock is therefore bound at a second instant too,
and only the terms that both have are stable. A wrong guess costs a miss, since the run's own terms are named.

## Rows

The *stable filter* begins as `ScanFilters.whateverTheSizes`. That includes terms which can raise, so each becomes its `Raising.lenient` copy, or is dropped. The columns are those of all the source's scans at that point.
The main job's filter tests only `event_type`, so its rows serve any day and tariff.

A scan converts a value only in rows that its filters have passed. So its errors depend on its filters, and two rules are needed:

1. **Every plan puts the stable filter first on its scans, prepared or not,** and `PlanChecker` holds it to that and to the columns. A plan that is naive or has a rule switched off uses no rows.
2. **A file is stored only after a clean read** under that filter alone, with no sieve and no excuse from `Kept`. A scan then looks at no value that preparation has not passed.
   Any other file is left to the night, whose error it may or may not be.

| Concern | Answer |
|---|---|
| Sieves, skipped row groups | They apply on top of stored rows. An ordinary run stores only a scan that has exactly the stable filter and columns, and only files that it finished. |
| `filename`, folder keys | They are in the `Pin`. `file_row_number` is refused. |
| Ties | They [break on values](ties.md), never on position. |
| CSV types | They are settled from facts as from surveys. A late file can change who votes, and new voters are surveyed. If a type changes, all rows miss. |
| Rejects | They are a source of their own, with their own entries. |
| Iceberg tables | They get no rows until a file's name has its deletes and field ids, which lie outside the `Pin`. |
| Copies, sidecars, quiet times | They are judged anew from the listing and the facts. Suspects are compared in the originals. |
| Late copies' vouchers | They concern workers' own disks, which get no facts or rows. |
| A repeated key | The task reports the preparation's `FileRead`s, with part sizes and, in a folder, the whole hash. A run that is made again uses no stored work. |
| Samples | Counts replace only the estimate of passing rows. Distinct values and hot keys still need the sample, at first from eight places in the originals. |

An object that is deleted after admission no longer fails a run that has its rows. Today that is true once it has been scanned.
One doubt is open: CSV's checks for subtotals and second tables look at windows, whose size depends on the task. They must be shown not to depend on it.

`SplitBundler` groups prepared files by bundle and weighs them by stored bytes. The plan lists each task's bundles, as hints. The task computes each name itself, verifies a piece before it emits a row of it, and otherwise reads that piece of the original.

`prepare` is a run without a key, a turn or a ledger entry. It stores no rows where they would save under half of the bytes.

### The encoding (measured)

These are bytes a row for the 17 columns of the 99,943 rows that pass, of 2 million generated events. A file of the full night has about 17,000 such rows.

| Rows in a unit | 1,000 | 17,000 | All |
|---|---|---|---|
| Plain Arrow columns | 130.9 | 130.9 | 130.9 |
| With LZ4; with zstd | 78.0; 49.6 | 74.3; 49.5 | 73.4; 49.0 |
| pyarrow's Parquet with Snappy; with zstd | 61.6; 45.9 | 56.8; 44.3 | 50.6; 39.5 |
| Parquet with zstd and no dictionaries | 41.3 | 39.2 | 39.0 |
| **`Pages.encode` of 0.15.0** | **27.8** | **27.7** | **27.8** |
| With LZ4; with zstd | 27.7; 27.8 | 27.4; 27.1 | 27.3; 26.5 |

Pages win, need no compression, and keep every type exactly. This night has only 999 customers, which flatters dictionaries. Its units span many depots, which probably hurts every encoding a little.
The night of 200 million [took 30.6](pages.md), so the sums below use 31. Long free text was not tried.

## Blocks and results

Today every task starts as wanted, and `Digests`, rounds and the commit need a result of each. Stored blocks alone would thus spare nothing before them.
But a task with a result and no holder already exists, and `Lineage` runs it only on demand. So:

1. A worker uploads a finished task's blocks in the background, when asked. It must be a whole holder, so edges of named stages are kept wherever memory allows, and not streamed.
2. The leader writes the results of that stage and of all before it, in batches.
3. A new leader or submission adopts results as `Legacy` does: readers first, with fresh attempt ids and edges renumbered. Live workers' inventories go first. Rounds are proposed as usual.
4. On demand, a task with stored blocks gets a *restoring attempt*. It skips `demandInputs` and the wait for a forward edge, sends the pages, and reports the stored digests.
   Folding and the grid see ordinary blocks. If it fails, the mark is dropped, no failure is counted, and the task is computed.
5. If digests disagree after an adoption, the run restarts without stored work. It does not fail.

The leader asks for a task's blocks when the measured seconds behind them are twenty times those of storing them. Stored rows count as cheap, so the main job's first exchange is not stored twice.
A run that fails or gives way stores what its unfinished tasks would read, within a bounded time, before `Scheduler.end` frees it.

**If one of 40 tables fails, sparing the other 39 needs a cut.** `StageCutter` can put a small table's scan, aggregate, numbering and write into one stage, which has no name. So the planner puts a forward edge before the first numbering, write or choice
wherever few bytes cross it. It must not ask its estimate of time, which was 88 ms for a task of 4.7 s. Costly work in a stage that writes many bytes is still done again.

**Equal stages do not come by themselves.** Tasks depend on slots, samples, revisions and now on stored rows, which the failed run itself has added. So its notes keep the cluster's shape, the counts of its revisions, and for each source's version
the sample's answers and the splits. The next submission is planned with and without them, and takes the plan with less work left. Notes are only estimates.
An edit that changes the columns on an edge still renames its producer. One changed file renames all stages behind its source, and then only rows help.

**Arithmetic,** for the night of the fault schedules, which has 227 CPU s on four slots. Four running tasks are up to 8%. New JVMs seem to be 12%, since starting over at 89% cost 101%.

| Fault | Expected | Target |
|---|---|---|
| All workers or nodes are lost | 16 to 21% | 25% |
| The leader and two workers | 8 to 11% | 15% |
| The deadline | 4 to 8% | 15% |
| One of 40 | 2.5%, and up to 7.5% for cancelled attempts | 10%, narrowly |

These need nearly every task stored as it ends. The schedules of an absent store, restarted coordinators and a long notice need fixes of their own. Names have no execution number, so they outlast a recovery.

## The shelf

    WAREHOUSE/.reckon/work/PROJECT/GROUP/ID.data     entries, end to end
    WAREHOUSE/.reckon/work/PROJECT/GROUP/ID.index    each entry's name, bundle, extent and checksum

A group is a reader, a filter or a stage. Ids are random, and objects are written once, data first, so writers need no agreement. A checksum covers the name too.
The leader merges indexes, and deletes bundles after three days, or the oldest beyond a bound. Nothing here is a stored format, since the build is in every name. `--without reuse` is an empty shelf that keeps nothing.

## The seams

```java
// Module work, above plan and stores. Trouble with the store is a miss.
record Name(String sha256) { static Name of(Scope scope, Record parts); }
record Entry(Name name, String bundle, long offset, int bytes, int checksum) {}
interface Shelf {
    Map<Name, Entry> index(Name group);                       // the leader
    Map<Name, Entry> index(Name group, List<String> bundles); // a task
    Iterator<Optional<byte[]>> read(Name group, List<Entry> entries); // joins ranges, verifies
    Bundle create(Name group);
    void expire(Instant before, long mostBytes);
}
interface Bundle extends AutoCloseable { void add(Name name, byte[] bytes); void finish(); }

// The planner gives a StableScan. LocalSite.describe and SplitQueue.open ask the others.
record StableScan(List<Column> columns, Expr filter) {}
interface KnownFiles { Optional<Survey> find(Store.Entry file, boolean votes); }
interface StoredRows {
    Optional<FileRows> open(Pin pin, String stamp, int piece);
    List<FileRead> reads(Pin pin, String stamp);
}

// The scheduler knows stages by id. Only its host and the workers know names.
List<Optional<Name>> StageNames.of(Scope scope, StagePlan plan);
record Stored(Result result, boolean hasBlocks) {}
void Scheduler.adopt(String runId, int execution, List<Stored> tasks); // before start
void Effects.keepResults(String runId, int stage, List<Stored> tasks);
void WorkerEffects.store(String run, Result result, List<Page> pages);
// Messages: Order.Store(attempt), Report.Stored(attempt, millis), and a flag restore on an assignment
```

## The full night (arithmetic)

It has 30 billion events in 86,400 files, of which a scan needs 45 bytes an event. Sixteen links of 180 MB/s give 2.9 GB/s.

| | |
|---|---|
| Stored rows | 46 GB, or 3.4% of a scan |
| Bytes of preparation and close | 1.07 times one run, where 1.15 is allowed |
| Bundles, one a worker each quarter of an hour | 1,536 of 30 MB, read with about 8,000 requests |
| Indexes, at 64 bytes an entry | 5.5 MB a night for facts, and that times a file's pieces for rows |
| The plan in the ledger, at [26 bytes a file](admission.md) | 2.2 MB, and under 0.1 MB of hints |
| Fetching stored rows and the late 1% | 16 s and 5 s |
| The first exchange, if the links and not the store set the 180 MB/s | 15 s more |
| All after the scan, scaled from 5 s for 1.2 billion on 32 cores | Up to 31 s |
| Starting workers, and admission | 7 to 20 s, and up to 10 s |

**That is about 70 to 100 s, so rows alone do not reach 60 s.** Nor is 120 s after losing half of the workers shown. Admission must overlap the start, and the first real cluster must tell whether the links are the limit.

If they are, **partitioned rows** come next. They are the same entries, with a key and a fixed number of buckets in the name, laid out by bucket, so that a dedup's task fetches its own range.
They need bundles of many files, and a file's number in each row. **An early dedup** comes last: a withdrawn file brings losers back, and a late one still needs the winners' order columns, so it saves few bytes.

**The hard night** has no stable filter, and all rows as pages would be about two thirds of its bytes. It needs two entries a file: the passing rows, and the key and order columns of all others.
That is about 18 bytes an event, or 40%, and 1.8 times the bytes in all. The close sieves the second by the keys of the first. A full tie between a passing and a failing row needs the original,
so this is a new rewrite, near to [one that lost](reduce-by-key.md). Until it is tried, the hard night gains only facts. [Piles](piles.md) took its place, and [rows by partition](rows-by-partition.md) were weighed again.

## The first slices

1. `work`, with names, the shelf, expiry and an in-memory shelf. Beside it, the stable filter in every plan, and `Source.version`.
2. Side by side: facts; rows that an ordinary run stores and reads; adoption and restoring in the simulator.
3. `prepare`, and bundling by stored bytes. Beside it, blocks on real workers, within one run.
4. The cut before numbering, notes, and storing at a failure.
5. A close on real machines, which decides what follows.

## The test of stories

A seed draws a pipeline and a story of changes, runs, preparations, crashes and damage. Each run must equal the reference's rows, and an empty shelf's errors, rejects and verdict on a repeated key. A story without changes must hit.

The test then blanks each component of each name's record in turn, found by reflection. Some fixed seed must fail for each, so a new component needs a story that changes it alone.
Examples are a rewrite with equal size, footer and time; equal files under two roots; one text in two zones; a widened type; and a moved split.
Two more mutants must be caught: naming a choice, and storing a sieved scan.

## What the first draft got wrong

| It said | But |
|---|---|
| Add the stable filter when a file is prepared | A bad value would fail a night only if nothing was prepared. |
| Leave out terms that use the clock | Binding has hidden them. |
| Store rows by file, with extents in the plan | Splits and samples read pieces, and a hint must not vouch for rows. |
| A stored task simply restores | All tasks before it would run again. |
| Store any finished task | A streamed edge has forgotten its blocks. |
| Restore agreed choices | `Lineage.addHolder` accepts only the agreed attempt. |
| Only numbering has no name | Staged files belong to one run, and the 39 of 40 may have no edge. |
| The same slots give equal stages | Stored rows and revisions move splits. |
| Expire by last use | Objects that are written once do not record it. |

## Options that lost

| Option | Why |
|---|---|
| The scan's blocks in place of rows | One late file moves every task. |
| Pin stored rows as input | The record, `--expect` and a repeated key would see other files. |
| List stored work in the ledger | It needs no agreement. |
| A checkpoint as a logged revision | It costs a barrier, and keeps nothing of a stage that is half done. |
| A fourth edge mode | `Lineage` assumes that a worker holds each output. Restoring keeps that true. |
| Use rows of a wider filter | It needs a proof of implication, where equality needs none. |

## What is stored in 0.17.0

| Kind | Is stored when | Spares a later run |
|---|---|---|
| A file's rows after the first filter | They take under an eighth of the bytes that a run has read for them, or under half for `prepare` | Reading the file |
| The output of finished tasks, as checkpoints | It took twenty times as long to make as to store, or twice when its run fails | Those tasks, and all before them |
| All of its rows, sorted for a later filter | By `prepare`, if the passing ones take under half of the bytes, and all take no more than the file | Most of its bytes |
| What a Parquet file's footer says | A source has more than 32 files | Opening the file at admission |
| That a file has its listed checksum | `--expect` or a checksum beside the file has had it read whole | Reading it again for that |

A run does not store the rows of Parquet files in a folder that it can read without waiting, as from the page cache, unless it needs under 128 MB of them.
That would add a fifth to its scan. `prepare` stores them anyway.

A run stores rows only if its scan tests just the filter, and reads just the columns, that `explain` shows under "Work ahead". With several readers
of one source, or a filter that comes from a join, only `prepare` stores them. Nothing is stored of Iceberg tables, `published/` or the workers' own disks.
Nor is anything stored of a part of a CSV file in which a line looks like a total, a note or a second header and is let pass, since another scan
might refuse that line. If such lines are records, say so with `only_records = true`.

`run --json` has `reused_files`, the input files whose stored rows, or a checkpoint of whose scan, were used. Its `fetched_bytes` is what the scans have read of files and of stored rows.
That leaves out admission, which still lists the input and takes a sample from eight of its files.

### When it is used

Work is found by a hash of all that it depends on:

- The file's place, path and version. On S3 the version is its ETag. In a folder it is the inode and both times, so a rewrite with the same size and date is noticed.
- The filter with the values of its variables and macros, the columns with their types, and the reader's options.
- The project, the time zone, and the build of Reckon and of its JDK. So give all nodes the same JDK.

Another day or tariff can use the same rows, unless it is part of that filter. A late file that widens a column's type makes all rows of its source miss.
A writer that changes a file without moving its times, as one can through a memory map, must end before the file is read.

### Checkpoints

A run stores the output of its finished tasks beside the warehouse, with its other stored work, where making it again would take
twenty times as long as storing it. That is judged from the measured times and bytes of its tasks, and no task waits for it. So costly stages
with little output are stored as their tasks end, and a large exchange behind a quick scan is not. A run of under two seconds stores nothing.

New workers and a new leader go on from these *checkpoints*. So does the key's next submission after a missed deadline, a failed check,
a bad row, a cancellation or a higher run's turn. A run that ends so first has its workers store what its unfinished tasks would have read, for up to ten seconds.

Any later run uses each stage whose operators and input files are the same, also if the SQL around it was edited. The same key is planned
with the failed run's task counts where that spares work, even on a cluster of another size. One changed file makes all stages behind its source run again.

| A stage that | Is stored |
|---|---|
| Draws numbers, makes a choice such as `random()`, or reads such a stage | Never. Numbers are always drawn afresh. |
| Writes a table, or has forgotten its blocks on a `stream` edge | Never, but the stages before and after it may be |
| Reads `claimed()`, `published/` or the workers' own disks, or reads such a stage | For its own run alone |
| Is of a pipeline that mentions the clock, or of a run with `--without reuse` or `--plan naive` | For its own run alone |

Where a pipeline has a check or several tables, a large aggregate gets a stage apart from its numbering and writing. So when one of forty tables fails its check,
the next submission repeats only the cheap end of the other thirty-nine.

A checkpoint changes no result. One that is deleted, damaged or slow to arrive is computed again, and another release of Reckon uses none.
`explain --analyze` shows for each stage how many tasks were `reused`, and how many the present leader has had `stored`.
