# Input is declared, equal or refused

The known issues had five lines on input that gave wrong rows, and trying public bug reports added more. Each had been met with one more guess before.

## Leftovers of tables

A folder that Databricks wrote was billed with the files of a failed write: 160 rows for 100.

| Option | Why not |
|---|---|
| Refuse every folder with its marks, as for Delta | 0.8.0 reads a sound one rightly, and plain Parquet is the very export that the other refusals ask for. |
| Skip the files that do not count, as Databricks does | A write that is still under way looks the same, and its depot would be billed short without a word. |

So the marks are read, and the first file that does not count is refused by name. Hive's transactions and DuckLake keep the truth in a database, so they are refused whole.
The pattern for Hive demands its seven digits, since `delta_20270104_20270105` is a likely name for a user's own folder. Impala's unpadded `base_3` is left alone for the
same reason, and is caught only beside a delta. The tests' layouts are made by hand; none of these writers was run.

## An error under status 200

The SDK looks into the body only for some requests, and a write is not among them. `ErrorBodies` now does so below it for all. An object may itself start with `<Error>`, so a `GET` with
an ETag is left alone. A proxy's own page is no such error, so a write also needs an ETag.

## Checksums in `--expect`

A stale copy, a stalled upload and a flipped bit are all valid files. One declaration covers the three.

| Option | Why not |
|---|---|
| Take a CRC from the scans, which hash what they read anyway | It would be free, but senders have `sha256sum`, and its digests cannot be put together from pieces. |
| Hash one copy | Large copies that differ between the probed places pass admission as equal. |
| Leave out a copy that differs, and use the others | The operator would not learn that a machine has a wrong file. |

Each holder hashes its copies before admission, and pinning holds the run to those versions. A holder that falls silent meanwhile loses its copies for that run. Shared input is dealt out to the workers.
With 900 files of about 500 MB in the page cache and 2 workers, a count took 1.5, 1.8 and 1.6 s with names alone, and 2.0, 2.0 and 1.9 s with SHA-256.

## Folder keys

`KeyedColumn` let `day=04` agree with several spellings of a date and `Koeln` with `Köln`, and `MeantKeys` searched the pipeline for a sign of which was meant. A join still got the date where
DuckDB gives 4. Now the key is converted to the column's type, exactly as for a file without that column, and compared. A stored NULL differs too, since `WHERE depot = 7` would drop a row that DuckDB keeps.

## Two spellings in a statement that runs whole

The search of such a statement's plan for keys of groups is gone, since it missed joins and comparisons. Scans report the spellings in every undeclared column of numbers that reaches one.
The existing report could not be reused: it has one budget for all columns, so a column of ids would have used it up, and `1.1` in one column would have clashed with `1.10` in another.
A second scan as text, with a grouping, would be exact at any size, but reads the files twice and without the filter that drops their totals.

So each column keeps 1,000 texts, and beyond that its shortest fraction and its longest one that ends in a zero. No fraction can have two spellings unless the second is longer than the first. This can refuse a column
of many amounts in two formats that happen never to meet, and it misses `17` beside `17.0` among so many values, which the manual defines as one number.
