# Which folders are a night's input

**The problem.** A filter chooses the folders, its meaning depends on the types of the keys, and those come from the folders.

| Option | Verdict |
|---|---|
| One example file types the keys, and all folders are read if that does not work out (0.12.0) | Testers found three ways in which the fallback silently changed tonight's rows. More examples were tried twice. |
| Undeclared keys are always text | It has no circle, but breaks `day > DATE ...` and `depot + 1` in existing pipelines. |
| The chosen folders type the keys, in a choice that confirms itself (0.13.0) | A code then becomes a number whenever its lettered or padded siblings are idle, and `depot = '007'` bills depot 7. It needed three exceptions and a refusal, and a tester still found [a wrong bill](bugs/idle-depot-retypes-its-key.md). |
| Refuse where the chosen folders and all folders give other types | It stops the night whenever one depot has a holiday. |
| **The names of all folders type the keys, as in DuckDB and 0.9.0** | Chosen. It deleted all those exceptions. |

**The rule.** A key's type comes from all its folders that hold a file, before any filter is looked at. So there is no circle, and leaving a folder out changes no key:
a run has the same types with `--expect`, on workers' disks, and for undeclared CSV, where all folders are read.

**Tomorrow's `depot=K7` makes tonight's `10` sort before `9`.** That was listed as a bug, and is none: DuckDB 1.5.1 gives the same rows for the same files. No rule can avoid both it and the wrong bill.
The folders `7` and `10` tonight and `K7` on another day are the same in both cases, and one pipeline means numbers and the other codes. Only `hive_types`, or a path that names the day, says which.

**A folder `day=tmp` with a file** makes `day` text. `day = '2027-01-04'` then still rules it out, and a repeat returns its result. `day = DATE '2027-01-04'` fails on it in a new run, as in DuckDB 1.5.1.
So a repeat is refused too: nothing shows that those rows are not tonight's. A NULL folder changes no type and refuses no repeat; here DuckDB makes the key text, and Reckon never has.

**Runs that exist already.** A queued run keeps the types of its first plan. A repeat, or a committed run that is made again, takes the types of its own files if its SQL no longer binds on those of all folders.

**The columns** still come from the chosen files alone. An example file lends them to find the filter. Then the choice is pinned, the pipeline is bound on it, and the folders are judged again, until nothing changes.

**What is not pruned.** If no folder passes, all lend their columns. A column that the files store too rules out no folder: a row whose stored day contradicts its folder must fail the run,
and pruning would drop it silently. Sources with `union_by_name`, `store_rejects`, several paths or undeclared CSV have all files as their input, as in DuckDB.

**Promises.** The checks of files and the comparison on a repeat hold for a run's input, of which a folder that is ruled out is no part. To check it all the same would let tomorrow's half-written file refuse tonight.

**Check.** Of 250 random trees and filters, 227 ended as in DuckDB 1.5.1. Fifteen differ by that NULL folder, seven are refused for ordering numbers as text beside `TEST` or `tmp`, and one runs where DuckDB fails.

**Cost.** If a pipeline reads an undeclared key below the first level, each folder above that key is listed: 2,555 listings for seven years of days, 16 at once. No file of theirs is opened. `hive_types` spares that.

## The rules for paths in 0.17.0

- **Names that start with `.` or `_` are skipped,** as in Spark, unless the path spells them out, as `events/_late/*.csv` does.
  A folder such as `_day=1` is a key if all files have that key, and is refused otherwise. A data file such as `_north.csv` may be a delivery,
  so it is refused rather than skipped.
- **A folder that holds any other file is refused,** with that file's name; choose with a glob then. Notes, checksums and
  markers (`README`, `.md`, `.crc`, `.md5`, `.sha256`, `.done`, `.ok`) do not count.
- **The folder of a table with a log or catalog is refused,** since it also holds removed and uncommitted rows: Delta, Iceberg, Hudi, Paimon,
  DuckLake, a transactional table of Hive, or a Spark stream. Read Iceberg with `iceberg_scan`, and export the others to plain Parquet.
- **A leftover is refused by name:** a file that Databricks' marks `_started_…` and `_committed_…` show as uncommitted or removed, or Hadoop's
  `._COPYING_`. Where only a manifest says which files count, as for an `UNLOAD` into a used folder, pass its list to `--expect`.
- **A source reads a file once,** however many of its paths or symbolic links lead to it. DuckDB would read it for each.
  Links that may each be a delivery are refused: two to one file, `depot8.csv` to `depot7.csv`, or `day=latest` to `day=4`.
- **A copy is refused:** `a.csv.gz` beside `a.csv`, a hard link, or an equal file whose name adds to the other's, such as `a (1).csv`,
  `a_resend.csv` or `old/a.csv`. So is such a CSV file that only has more rows at its end. Equal files with any row are refused
  under any names, unless `--expect` lists them or the pipeline reads `filename`, as it must if two depots may send
  the same fees. Files count apart if their folders give a key other values, as `A1` and `A01`, but `day=4` and `day=04` only if they are declared as text.
  Short CSV files are no copies if a filter on text drops all their lines, such as an idle depot's trailer.

Folders named `key=value` become columns if every file with rows has the same keys. The value `NULL` is NULL, and has no say in the key's type, where DuckDB would make it text. A key converts as a CSV value does, and
is `VARCHAR` unless all its values are integers, dates or timestamps, or `hive_types` declares it. If a file also stores a
column of that name, each value that is read must equal the folder's, or the run fails: `day=04` does not fit the date `2027-01-04`, nor
`depot=7` a NULL. `hive_partitioning = false` reads the stored column and no keys; `filename = true` then still gives the path.

**Files in folders that a filter rules out are not opened.** With `WHERE day = getvariable('day')::DATE`, one day of seven years is the run's whole input,
and only its files decide the stored columns and their types. This needs a single path to Parquet, or to CSV with `columns`, whose first folders have keys.
The filter must compare the key with constants or variables, outside a statement that runs whole.
All folders are read if none passes, if the files store the column too, or with `union_by_name`, `store_rejects`, `--expect` or `--expect-files`.

**Every folder with a file has a say in its key's type,** as in DuckDB, even if it is ruled out or its file has no rows. One `depot=K7` on any day makes `depot` text, so that `10` sorts before `9`.
A folder that cannot be read refuses the run if it could change that type.
A key that is read must be declared with `hive_types` where a CSV column must, as for numbers beside `TEST`.
Declare the keys of a nightly pipeline, as in `hive_types = {depot: 'VARCHAR'}`. Otherwise a later folder can change what a filter chooses, and so refuse a repeated key. A declaration also spares the run a listing of each day's folder.

`show` lists the run's globs, and `index adopt --input` applies them by itself. Repeat a key with globs that leave the same files, or it is refused as other input.
Bill a depot that was left out as a late one. Of two copies the refusal keeps the longer, or else the original or the packed one.
The refusal comes from a cluster; `reference` names the first file only. Admission sees only a file's start or footer, so damage further in fails the run when it is read, and names that one file.
