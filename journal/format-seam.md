# One interface for a file format, and one object for a source

**The problem.** JSON lines, Avro and stored copies of filtered rows were to come next, and all would have passed through `Catalog`. In 0.15.0 it had 636 lines, 33 public members and
12 maps keyed by source. The format was tested 59 times in 35 files. Iceberg tables, claims and rejects were disguised as options and globs, and all that a scan needs lay in one map
of strings with more than a dozen kinds of keys. Ten packages of `reckon.input` formed a circle, in a module of 32,000 lines.

## The format

Most of the 59 tests did not ask for Parquet or CSV. They asked whether a file has types of its own, whether it can be cut short unnoticed, or whether a scan fetches single columns.
Those three questions became `Format.Shape`: columns, records or lines. What was left is behaviour, and became `FileFormat`, with five methods that a format must have and six defaults.
Three comparisons with Parquet are left, where it is meant: published tables, the fingerprints of 0.1.0, and the reference run's short cut. Scans also ask for its reader for deletes and published checksums.

The binder and the planner lie below the readers, yet must know a format's functions, endings and shape.

| Option | Verdict |
|---|---|
| Keep the enum, and map it to readers in `input` | Two places for each format, and no format could live in a test. |
| Take every `read_X` for a format, and let the catalog refuse it | It would take users' macros, and cannot tell which endings stand for a table. |
| Hand the binder a list of formats in its settings | The settings are made in many places, and all would pass the same list. |
| Readers are services, and each declares its `Format` | Chosen. The binder's process has the same class path. The two built-in `Format`s stay in `plan`, so `sql` and `planner` are tested without readers. |

A layout's `Dialect` is the format's own record. Its JSON names the record's simple name, which is looked up among the known formats. Jackson's class names would have been shorter,
but they tie stored plans to packages, and let a message load a class.

`NotesFormat` exists only among the tests of `input`. It gets bound, listed, pinned, sampled and scanned, with gzip, folder keys and `filename`, from one class and one line. It has not run on a cluster, whose nodes lack test classes.

## The source

- `SourceSpec` is sealed: files, rejects, an Iceberg table and its data files, published tables, claims.
- `Source.pinning` replaces the map. Layouts, times and checksums stay packed in texts inside its records, as before, because every task gets all of them and decodes only its own.
- `Catalog` has one map, to a `RunSource` of each kind. `FileSource` holds what nine of the maps held. `RunInput` holds which files the run has, and is the one lock, as `Catalog` was.

Stored work has two places to enter, neither of which knows a format: `LocalSite.describe` can answer for known files without `FileFormat.survey`, and `SplitQueue.open` can open a copy in place of `FileFormat.open`.
A `Pin` has all that such a copy's name needs of the file: its version, its layout with the dialect, and its constants.

## Stored data

Only the plan of an open run holds these records. Input records, digests and manifests are made from paths, sizes and fingerprints, which did not change. A migration would have had to parse the old
map for runs that are open during an upgrade, and would stay in the code for ever. So the plan's format was raised from 8 to 9, which uses the path that earlier upgrades took: a committed run is planned
anew from its request, and an undecided one fails and is submitted again.

This was tried once by hand on a local cluster, with a build of 0.15.0 that had published a numbered night and was running another pipeline. After the upgrade the open run failed with "submit it again", and its key
could be used again. The published key repeated, a second key for its rows was refused by the index, and the next night was published.

## Packages and modules

The circle was mostly records lying in their first user's package: `Layout`, `Origin`, `ReadOptions`, the surveys. Moving some 55 classes and five methods ended it.
`storage` became `parquet`, `stores`, `formats`, `csv` and `input`, and keeps the warehouse, because the stored samples lie in its folder. `input` has `csv` only at run time, so the compiler holds the seam.

The main source grew by about 1,100 lines, imports and comments included, and `Catalog` still has 331 lines and 22 public members. Nothing was timed.

Two things are not as they should be. `stores` depends on `parquet`, for `ByteRange`, `RandomAccess` and one exception; the other direction would give the decoder all of the S3 client.
And Parquet's `FileFormat` lies in `input`, since tables and published runs use more of it than the interface has.
