# Pinning input, and files that differ

## What identifies a file

A version has two jobs that pull apart. Within a run it must notice any rewrite. Between runs it must call a night that
was copied again the same night, or the check against billing twice is void; and copies on several machines must agree.

| Option | Verdict |
|---|---|
| A hash of the content | Reads 1.7 TB at admission. |
| Size and time of writing | Differs between copies, and after every `cp`. |
| Size, and a hash of the footer or of four probes | Same for all copies. Misses an edit that keeps those bytes. |

So the third identifies a file, and the time of writing is kept beside it, outside the identity, as a guard for the
run. It is checked at every open and after every window, so a file rewritten while it is read fails too. The price is that `touch`
of a file of over 256 KiB fails a running run. The hash is CRC32 and CRC32C together: both are intrinsics, so they are fast in a cold JVM, and
nobody here is an adversary.

At first every Parquet file was known by its footer alone. A test then corrected one value of a table of three rates,
uncompressed, from 5 to 6, and the footer stayed byte for byte the same: the old key would have returned the old
invoices. Small tables are the ones that people correct, so a Parquet file of up to 256 KiB is now hashed whole, as a
CSV file is. On a night of a million events, 885 of the 900 files are that small, and hold 61 MB. Pinning them from the
page cache took 46 and 38 ms, against 47 and 35 ms by footers (medians of 41, two trials, on a busy machine).

For larger files, [hashes of what the scans read](same-night.md#a-repeated-key-hashes-of-what-was-read) close the gap.

## Files with different columns

Stock DuckDB takes the first file's schema and casts the others to it, so the result depends on the files' names.

| The source has | Problem |
|---|---|
| the first file's columns | depends on the listing order |
| the columns that all files have | one file without `amount` gives "column not found", naming no file |
| every column, and any difference refuses admission | one depot's extra column stops the night |
| **every column, and a scan refuses a file that lacks one it reads** | `SELECT *` fails where stock would drop a later file's extra column |

The last was chosen, since it never drops anything silently. Types widen only where no value can be lost.

## The first night

A pipeline that leaves out what earlier runs billed has no earlier run at first. Its own output cannot give the schema,
since that depends on the read. So the reader declares `columns`, and the source is empty until a run exists.
