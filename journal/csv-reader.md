# Reading CSV

## The problem

The plan was to leave CSV to DuckDB's reader. Trying it on bad files showed that it changes values without a word,
even with the types given (2.0.0.1):

| File | DuckDB |
|---|---|
| `1.5` in a BIGINT column | 2 |
| `1.234` in DECIMAL(9,2) | 1.23 |
| `2027-01-04 10:00:00` in a DATE | the day |
| `2027-01-04 10:00:00+02` in a TIMESTAMP | 10:00 |
| `a,b`, `1,2`, `3,4,5`, `6,7,8` | the sniffer skips the header and the first row |
| a quoted line break above a bad value | the error's line number is too low |

It is also slow for a scan that keeps 5% of the rows, since it converts all of them, and sniffing costs 130 to 170 ms a file.

## The design

Splitting records and converting values are separate steps.

- **Splitting.** Java splits RFC 4180 text with a one-byte delimiter, 64 bytes at a time, and copies a field out only if
  its row passes the filters. DuckDB splits any other dialect, with every column as text.
- **Converting** is the same for both. Usual spellings of numbers and times are read in Java. DuckDB casts each distinct
  other text, and a cast that would lose digits, a time or an offset fails with its line.
- **Sniffing.** Up to eight files on a site vote on the types, and a column without values has no vote. Every other file
  takes the layout of a sniffed file whose header has the same bytes.
- **Cutting.** A line break is a safe cut if it cannot be inside quotes: the next lone quote is not followed by a
  delimiter or line end, or there is none within the longest line allowed. Both neighbours find the same place without
  reading what came before. A test cuts one awkward file into as many as two pieces a byte.

## Measured

Events of the settlement night as CSV, on an EPYC under heavy load from other work, so only the ratios mean much.

| One core | Million rows a second |
|---|---|
| DuckDB, sniffing and converting all 21 columns | 0.56 |
| DuckDB, all columns as text | 0.98 |
| ours, 17 columns with the settlement filter | 2.2 |

| The whole job on 19.4M events (3.3 GB), the same 8 cores | First run | Later runs |
|---|---|---|
| Spark, the hand-tuned SQL with the schema given, without Comet | 35.4 s | 21.4 s |
| Reckon, the SQL as written, 4 workers of 2 slots | 6.6 s | 3.0 to 5.0 s |

Reckon's output equalled the reference. The full night of 200M events was not run as CSV.

## Files as people save them

One small file was saved in 72 ways and run through a cluster with declared columns. 44 gave the clean rows, and 18 an
error naming the file and cause. Nine of the other ten had different content, and gave it. In the last, a line of delimiters became a row
of NULLs, as in DuckDB. These runs led to three fixes: titles padded with delimiters, lines of spaces, and spaces around a boolean.

Without declared columns, a lone file with `n/a` or `1,250.75` among its numbers gets a text column, as in DuckDB.
Nothing is lost, but the manual tells nightly pipelines to declare.
