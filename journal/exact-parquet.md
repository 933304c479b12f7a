# Exact Parquet and folders

## The problem

0.2.0 took DuckDB as the definition of a Parquet value, and its tests compared with DuckDB. So they could not see where
DuckDB is wrong: a decimal of 76 digits became a DOUBLE, Spark's INT96 became a local time and moved a shipment to another
day, and Spark's legacy 0001-01-01 became a day before Christ. Likewise a folder's `_temporary` was billed twice, and a
folder key replaced the column that a file stored. The judge is now the value that the writer was given.

## Who reads a column

| Option | |
|---|---|
| As before: if one wanted column needs DuckDB, it reads them all | A decimal would be exact alone and wrong beside a list, and no checksum is verified |
| Our reader learns nesting | The most code, for columns that the main job does not have. Not built. |
| **Each column to its reader, side by side** (`MixedRows`) | Chosen. Flat columns have one meaning. The two must agree on the number of rows, which is a check for free. |

For DuckDB's columns, `Checksums` first walks the pages, and `Conversion` writes SQL that goes down to each leaf and
converts it or raises. It needs to know each leaf's meaning, which the footer has and DuckDB's type has lost.

## Choices where the format is silent

| Question | Chosen | What lost |
|---|---|---|
| Is INT96 an instant? | Always, as Spark and Hive read it | Asking pyarrow's stored schema. One column would then change its type with the writer, and such files are written for Spark. |
| Legacy calendar | Rebased, with the zone in the footer | Refusing: 0001-01-01 is a common "always". Columns that DuckDB reads are refused if they have an early value, so the calendar is written once. |
| Microseconds beside nanoseconds | Microseconds, each value checked | Nanoseconds end in 2262. Choosing by the footers' bounds would need every row group at admission. |
| Decimals over 38 digits | `DECIMAL(38,s)`, each value checked | Refusing the column: BigQuery's BIGNUMERIC is `(76,38)` whatever it holds |
| A stored column and a folder key of its name | The stored one | Comparing them on every row: a TIMESTAMP under `day=` differs rightly, and the stored value is the answer wherever they agree |
| Another kind of file in a folder | Refused by name, but for notes, checksums and markers | Reading all, as Spark does: `b.csv.tmp` would be billed. A glob is the way on. |
| A file of a Delta table, named in full | Read | Refusing would leave no way to look at one |

## Files that are each right, and wrong together

| Question | Chosen | What lost |
|---|---|---|
| `cat a.parquet b.parquet` read one file's rows | The footer's chunks, indexes and Bloom filters must reach the footer. What they leave out is as long as what stands before the last file, so the seam `PAR1PAR1` is sought there. A usual file costs no read. | Refusing any gap: older writers put metadata after each chunk, and give no length for a Bloom filter. Searching the gap itself misses a first file that is shorter than the last. |
| Durations of Arrow, which Parquet stores as bare numbers | The unit is read from Arrow's schema in the footer, with Arrow's own classes, and must agree if the column is read | Reading them as `INTERVAL` changes the type under pipelines that work. |
| `a (1).csv` | Refused if name and fingerprint both say that it is a copy | By content alone: two depots may send equal files. By name alone: a browser numbers the `export.csv` of different depots so. |

## The hunt

Each file went through a real cluster in Berlin's zone, and its output was compared with the values written.

| Files | Exact | Refused by name | Wrong |
|---|---|---|---|
| 3 × 384 from pyarrow, Polars and DuckDB: 48 types, flat and in five nestings, with random encodings, codecs and page versions | 1,064 | 85 | 3, by the writer |
| 401 pairs of files with different types | 200 | 201 | 0 |
| 30 from Spark 4.1 in LEGACY mode: ten zones, three kinds of instant, 6,000 values each, against Spark's own reading | 27 | 3 | 0, after one fix |

- The refusals of the first row are nested decimals over 38 digits, and BYTE_STREAM_SPLIT of fixed-length values where DuckDB
  must read them: nested, in Brotli ([since mended](bugs/decimals-in-brotli.md)), or of a type that we leave to it. The three of Spark are in Hadoop's LZ4.
- The three wrong ones came from DuckDB 1.5.1. Twice it wrote a nanosecond time as text. Once the file had other bytes than
  its Arrow input, and pyarrow read it as we did.
- The fix: Samoa had 4 July 1892 twice, and Spark takes the later one.
- Of 13,680 single bits flipped in page headers, which no checksum covers, one changed rows unnoticed: a nested page's count of
  values. That count is now compared with the footer's. Then 10,000 seeds of `DamagedParquetTest` on each of three files found none.
- Reading the code found the last: DuckDB drops the nanoseconds of an INT96 unless it is asked for a struct.

Left: DuckDB reads a list of one-field structs in Spark's legacy layout as a list of that field. A footer has no checksum, nor
have the pages of pyarrow, Polars and DuckDB by default, so damage there can pass.

## Cost

A night of 40M events in 902 files, two workers of two slots, before and after "Read Parquet and folder keys exactly, and
bound samples and footers" (785fd54), in turns on a machine with a load of 40 on 32 cores. The medians of eight warm runs were
1.99 and 1.92 s, with a range of 1.7 to 2.6 s, which shows no difference. A flat column pays one test for each window.

## The rules for columns in 0.17.0

Files are matched by column name, whatever its case, and the result does not depend on how the files are listed.
A file with two names such as `Δ` and `δ` is refused.

| Files differ in | Result |
|---|---|
| the order of columns, or of a struct's fields | matched by name |
| an extra or missing column | fine if the pipeline does not read it; else an error naming file and column. `union_by_name = true` reads NULL, also for a struct's field |
| a Parquet column's type | the narrowest type that holds both: `DECIMAL(9,2)` and `DECIMAL(9,3)` give `DECIMAL(10,3)`. `DECIMAL(38,2)` and `DECIMAL(38,3)` give the latter, and a value that does not fit it is an error. If there is no such type, as for `BIGINT` and `DOUBLE`, an error naming file and column |
| the unit of an Arrow duration or a pandas period, or the order of `kg` and `KG` | an error if the pipeline reads the column |
| a column or a struct's field that has no type, being all NULL | the other files' type, or else that of the folders which a filter rules out. If there are none, or they disagree, it is a bare `NULL`, which goes with any type and is published as an `INTEGER` |
| having no rows | the file adds nothing. A file of zero bytes is an error |

A Parquet value is read exactly, or the run fails and names the file and column. Files joined with `cat` are refused. A column that the
pipeline does not read may have any type. Where Reckon, and `reckon reference` with it, differs from DuckDB:

| Stored as | Read as |
|---|---|
| INT96, the timestamp of Spark and Hive, or a timestamp without a logical type, as Spark up to 3.1 writes it | `TIMESTAMPTZ`. `t AT TIME ZONE 'UTC'` gives the stored clock. |
| Spark's legacy calendar, if the footer says so | the date or instant that Spark shows. Inside a nested column, an early one is an error. |
| nanoseconds: an instant, a time, or a timestamp beside coarser ones | microseconds; an error if a digit would be lost |
| a decimal of over 38 digits | `DECIMAL(38,s)`, as `(38,9)` for `(76,38)`; an error if a value does not fit, or is nested |
| `DOUBLE` beside `DECIMAL(38,0)` | that decimal; an error unless the value is whole and below 2^53 |
| a geometry | its bytes, as `BLOB` |

One source may have 500,000 files. A Parquet file may have 20,000 columns, 64 levels of nesting and a footer of 64 MiB.

A row group is not read if the bounds in its footer rule out a comparison with a constant, or all keys of a join's other
side. This holds for text, signed integers, dates, timestamps and decimals stored as integers, so sort large tables by
the column that pipelines select on. Bounds count only if the footer says that they are in the order of their type.

Both readers take `filename`, `hive_partitioning`, `hive_types`, `hive_types_autocast` and `union_by_name`.
`read_parquet` also takes `binary_as_string`.
Any option that Reckon cannot honour is refused by name, among them `ignore_errors`, `file_row_number`,
`schema` and `encryption_config`.
