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

The search of such a statement's plan for keys of groups is gone, since it missed joins and comparisons. Every undeclared column of numbers that reaches one must spell each number in one way.

| Option | Outcome |
|---|---|
| Scans report up to 1,000 texts of a column to the coordinator, and beyond that its shortest fraction and its longest one that ends in a zero | Built first (`0cbd94a0`). Among 4,000 values it published `917` beside `917.0`, and refused `2.5` beside `3.50`. |
| Report all texts | Not built. The coordinator would hold a column of ids in its heap. |
| Carry each text to the statement's one task | Not built. It would have to pass every view, join and grouping on the way, and one task would do all the work. |
| A second scan as text | Not built. It reads the files twice. |
| **The scan gives the spellings as one more field, and the plan groups that by number** | Chosen. It is exact at any size, spreads and spills as any grouping does, and tasks report no spellings at all. |

The planner adds the grouping after filters have moved, so a row that a scan's filter drops does not count. All scans of a source feed one grouping, since two views may each read one spelling.
These are seconds for 2 million rows in 20 files on 2 workers, three alternating runs after one to warm up, on a busy machine:

| The statement reads | 0.8.0, with no check | Up to 1,000 texts | Exact |
|---|---|---|---|
| A depot, of which a few are busy | 1.7, 1.8, 1.8 | 1.7, 1.8, 1.7 | 2.0, 1.9, 1.8 |
| Also a unique id, and 100,000 different amounts | 3.1, 3.2, 3.2 | 4.1, 3.8, 4.1 | 4.4, 4.1, 4.4 |

Planned statements had a limit of 1,000 too. It missed nothing, since beyond it any unusual spelling failed the run, but it refused sound files. Their groupings now use the same check, for fractions that can be codes.
There `17` and `17.0` remain one number, as in 0.8.0.

I expected the check to end the refusal of `12.5` beyond a sample of `19.99` in joins and comparisons as well. It cannot, since the second spelling is in no scan. The case `csv-spellings-beyond-the-sample` joins `12.5`
to the codes `'12.5'` and `'12.50'` in the SQL, and would bill that row twice. So that refusal stays.
