# JSON lines and Avro

Depots send what Kafka's sinks write. Both formats were refused, so a night had to be converted outside the cluster, which at its size needs Spark.
[The manual](../docs/formats.md#json-lines) says what they do now.

## Who parses JSON

| Option | For | Against |
|---|---|---|
| DuckDB's `read_json` in each task | Little code | Its casts round, it keeps no digits of a number with a fraction that we could check, and it is no second opinion for the reference run |
| Jackson's streaming parser | A kept library | A call for each token, and it cannot go on after a bad line. Not timed. |
| A scanner of our own (chosen) | Values convert in place through CSV's `TextType`, so both formats have one set of rules | 200 lines of grammar to get right |

Only the last was built. A line feed can stand in no JSON value, so it bounds every loop, and a file can be cut after any. That holds with rejects too, unlike in CSV.
`Members` compares the key that came next the last time, and one other, which covers writers that leave NULLs out.
A nested value is scanned again by its own converter. Jackson undoes escapes.

The grammar is held against Jackson on 30,000 lines with random damage: both reject the same ones.

## Measured

Six million lines of eight keys, 1.2 GB in four cached files. One worker of four slots, and DuckDB 2.0.1 with four threads, on the same four cores, in turn.
The machine's load was 40 to 60 on other work, so processor seconds say more than wall times. Each figure is a run after a first one, and the counts and sums of the last runs were equal.
"Few" reads four columns and keeps 5% of the rows; "all" aggregates all eight.

| Processor seconds | Few | All |
|---|---|---|
| First version | 12.7, 10.6, 13.2 | 12.0, 12.4, 9.6 |
| DuckDB beside it | 5.6, 4.7, 6.3 | 6.2, 5.6, 5.7 |
| With 19 digits on the fast path | 4.0, 3.5, 4.2 | 4.4, 3.9, 3.8 |
| DuckDB beside it | 5.1, 5.6, 6.7 | 4.9, 7.0, 7.5 |

Reckon's are the worker's alone. The runs took 1.3 to 1.7 s from submission to publication, and 1.9 to 2.6 s with the client's start. DuckDB's queries took 1.3 to 2.1 s.
A new worker's first run took 6.8 processor seconds and 3.2 s, without the cache of compiled code.

The first version was twice as slow as DuckDB, and the scanner was not the cause. A profile showed regular expressions and `BigDecimal`:
the fast path took integers of up to 18 digits, and most random ids have 19. CSV had the same fault.

### Doubles in full, and UUIDs

That measurement had no column that took the slow path, and so it hid the worst case: most writers print a `DOUBLE` with 16 or 17 digits. With one such column and a `UUID`, the scan took four times
DuckDB's processor time. These are six million new lines of nine keys (1.4 GB), beside DuckDB 1.5.1 with four threads, under a load of about 90. All answers were equal. A worker's first run is in brackets.

| Processor seconds | Few, with seven keys declared | All nine |
|---|---|---|
| Before | Not run | (28.6), 29.5 |
| With both on the fast path | (6.0), 3.4, 2.9, 3.0 | (5.2), 3.5, 4.3, 3.6 |
| DuckDB beside it | 2.8, 3.0, 2.8, 3.6 | 6.9, 6.9, 7.6, 5.8 |

So Reckon is level where few columns are read, since it checks all that are declared, and needs half where all are. The command's wall time was 2.1 to 2.8 s, with a client's start that had no cache, and DuckDB's query took 1.1 to 2.5 s.
The two fast paths were not timed apart.

A `DOUBLE` must also have the digits that were written, which a library's parser does not tell. One corrected division gives the value, and its remainder answers both whether it is the nearest and whether
the digits are its own. Near a tie, and for an exponent or over 18 decimals, the slow path still decides. So it does for a `TIMESTAMPTZ` without an offset, and for a `UUID` in CSV.

### Wall time on a quiet machine

`taskset -c 24-27 bench/slow/run.py DIR json-lines --passes 4` ran `3d4b9403` and DuckDB 1.5.1 in turn, on four cores of a virtual AMD EPYC whose other cores ran other measurements. The files were in memory.
Reckon's whole cluster shared those cores, and its time is from submission to publication. The last passes' rows were equal. Each case's first pass is in brackets.

| Seconds | Lines | Reckon | DuckDB |
|---|---|---|---|
| Four of nine keys declared and read | 6 million | (5.63), 1.37, 1.34, 1.25 | (1.36), 1.25, 1.38, 1.32 |
| The same | 24 million | (8.32), 3.69, 2.98, 2.81 | (5.15), 4.17, 4.19, 3.66 |
| The same | 6,000 | (3.80), 0.28, 0.25, 0.30 | 0.01 |
| Nine declared and read | 6 million | (1.77), 1.61, 1.65, 1.52 | (1.92), 1.89, 1.93, 1.86 |
| Nine declared, four read | 6 million | (2.05), 1.75, 1.79, 1.88 | (1.18), 1.25, 1.36, 1.15 |
| The same | 6,000 | (0.36), 0.39, 0.34, 0.26 | 0.02 |

**Reckon is level or faster where the declared columns are read, and takes 1.4 times as long where five are not.** Of that gap of 0.54 s, 0.3 s is what any run costs. The five unread columns cost Reckon 0.45 s, since it [checks them](#rules-that-were-in-doubt), and DuckDB nothing.
Without both it would be ahead by 0.2 s. A new cluster's first run takes about 4 s more, and nearly as much on 6,000 lines, so that is not the scan.
Our limit of 110 s cut off the other two cases at 24 million lines. Packed files were not timed.

### Avro's speed

The same rows are 497 MB of unpacked Avro. Our DuckDB has no Avro, so only the answers were compared with its own, from Parquet.

| Processor seconds | Few | All |
|---|---|---|
| First version | (5.3), 3.3, 3.4, 3.3 | (5.5), 5.9, 5.6, 5.6 |
| Strings read into their column, decimals of up to eight bytes as longs, and unions passed over by readers of our own | (5.7), 2.7, 2.4, 2.6 | (4.2), 3.4, 3.3, 2.9 |

That is only level with JSON, at a third of the bytes. What is left is a call through an interface for each value, and the library's decoder. Decoding whole blocks ourselves was not tried.

## Rules that were in doubt

- **A missing key is NULL.** Failing would catch a renamed key, but Spark leaves NULLs out. Refusing a column that no file's start shows would fail
  a night at random on a rare key. What remains is a refusal of a file whose start has no declared key at all, which catches an envelope and an error in JSON.
- **Keys match in any case,** as columns do in the other formats. DuckDB would give NULLs without a word.
- **Every declared column is checked in every line.** That costs conversions which a filter would spare, but whether a line is bad then depends on the file alone.
- **`1E+3` is 1000.** CSV refuses it as a spreadsheet's damage. In JSON it is how Java writes a decimal.
- **A plain `.json` is no data by its name.** Otherwise a listed `manifest.json` would have begun to refuse nights.

## The reference run

It gets a second reading: Jackson rewrites each line with all values as strings, and DuckDB casts those. Reckon's reader runs first, so that both refuse the same files.
With rejects or date formats, or a spelling that the two do not know, the reference keeps Reckon's rows. Our DuckDB has no Avro, so there it always does.

## Avro

Avro's library finds and unpacks the blocks. A `DatumReader` of ours decodes each value straight into a column, in the type that holds all files.

- The library's `hasNext` answers false at a block that is cut short, and at an empty one. A plain loop would lose the rest of the file without a word.
  So a file must end in its marker, and a scan ends only past its range.
- Kafka Connect declares 64 digits for a decimal by default. Refusing over 38 would refuse its usual files, so each value is checked.
- Dates before 1582 in Spark's legacy calendar are not looked for, as they are in Parquet.

## Checks against other writers

50,000 random rows of eleven columns, with structs, lists, maps, decimals of 27 digits and three zones, were written by fastavro 1.12.1 in four codecs,
and by Python's `json` in five styles. A cluster's tables and the reference's equalled pyarrow's file of the same rows.

A small file was also saved in about 25 other ways, and none was misread. Other line ends, key orders, exponents, quoted numbers and dates with dots gave the same rows.
An array, a comment, a code fence, a trailing comma, carriage returns alone, `NaN` as a decimal and dates such as `13/02/2027` gave no table.

After the faster paths, 20,000 new rows of ten columns were written as JSON by Spark 4.1, DuckDB and Python in two styles, and as Avro by fastavro in all six codecs, with pyarrow packing the blocks of snappy and zstandard. A cluster's tables equalled pyarrow's file of the same rows.
Of 36 other savings of a small JSON file, 22 gave the same rows and 11 were refused with their line. The other three had other content: a curly apostrophe, a NULL, and no bytes at all.

## Wrong guesses

- The reader's own tests passed while the binder still refused `read_json` by name. Only a cluster showed it.
- Samples came back as NULLs. Their lines began with an empty key, and DuckDB then took each whole line for the one column.

## The rules in 0.17.0

Each line holds one object, of at most 16 MiB. Blank lines and byte-order marks are skipped, and an empty file has no rows. A file is UTF-8, or UTF-16 with a mark,
and may be packed with gzip or zstd. A plain UTF-8 file is cut into pieces of 32 MiB. A folder is read by the endings `.json`, `.jsonl` and `.ndjson`.
An array or an indented document is refused; `jq -c '.[]'` turns an array into lines.

Keys match whatever their case and order, and undeclared ones are passed over. **A key that a record lacks is NULL,** because many writers leave NULLs out.
So is a key that is misspelt or that a depot has renamed, so have a check count the NULLs of an amount.
A file is refused if no record in its first 32 KiB has any declared key. Declare Kafka Connect's envelope as `payload: 'STRUCT(...)'`.

| Type | Fits | Does not fit |
|---|---|---|
| integers, `DECIMAL(18,2)` | `17`, `17.0`, `"17"`, `1.5E+3` | `0.30000000000000004`, `""`, Base64 |
| `DOUBLE` | also `NaN` and `Infinity`, as Python writes them | more digits than it holds |
| dates and times | strings such as `"2027-01-04T10:00:00Z"` | a count since 1970. Declare a `BIGINT`, and use `epoch_ms`. |
| `VARCHAR` | any value. One that is no string stays as it is written. | |
| `JSON` | any value, as it is written | |
| `STRUCT`, `MAP`, lists | objects and arrays, by the same rules | an object with a key twice |

Every declared column of every line is checked, whatever the pipeline reads or filters. A line is bad if it is no valid JSON object,
has a declared key twice, or has a value that does not fit. It fails the run with its file and line, unless `store_rejects` is given.
Even then a file is refused if its start has no record at all, as an error page has not.

`reckon reference` parses JSON with Jackson and converts it with DuckDB, so it checks Reckon's reader too. It uses that reader with the last
three options above, on S3, and for a file with a spelling that those two do not know, such as `NaN` or `04.01.2027`.

### Avro

`read_avro` reads container files in the codecs `null`, `deflate`, `snappy`, `zstandard`, `bzip2` and `xz`. A file is cut into pieces of 16 MiB.
Each is read by its own schema, and files may differ as those of Parquet may. With `union_by_name = true`, a field that a file lacks is NULL;
a newer schema's defaults and aliases are not applied. A file whose schema is no record has the one column `value`.

| Avro | SQL |
|---|---|
| `boolean`, `int`, `long`, `float`, `double` | `BOOLEAN`, `INTEGER`, `BIGINT`, `FLOAT`, `DOUBLE` |
| `string`, `enum`; `bytes`, `fixed` | `VARCHAR`; `BLOB`. That also holds for a `uuid`. |
| `decimal` | `DECIMAL`. Kafka Connect's 64 digits become 38, and a value with more fails the run. |
| `date`, `time-*` | `DATE`, `TIME` |
| `timestamp-*` | `TIMESTAMPTZ`. A value with nanoseconds fails the run. |
| `local-timestamp-*` | `TIMESTAMP`, or `TIMESTAMP_NS` |
| `record`, `array`, `map` | `STRUCT`, a list, `MAP` |
| a union | The type that holds all its branches, as for `["null", "int", "long"]` |

Any other union, and a record that is empty or holds itself, fails only a pipeline that reads it.

A file that is cut inside a block is refused. One that is cut between two blocks looks whole, and most codecs have no checksum, so list Avro files too.
`reckon reference` reads Avro with Reckon's own reader.
