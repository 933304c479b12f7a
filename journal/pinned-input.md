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

## The rules in 0.17.0

A run *pins* its files at admission, so that every source, task and retry reads the same ones. A file added after its folder was first listed is left out, and has no say in the types. One that is changed or
deleted before it is read fails the run, by name. The pinned version's stored rows may stand in for an object on S3. For a file of over 256 KiB a new time counts as a change, even from `touch`.
Parquet pages are checked against their checksums, if they have any, and a footer's decimal scales and bounds
against their second copies. Nothing else shows a flipped bit, since the damaged file is a valid one. So have
writers add checksums (`write_page_checksum` in pyarrow), or list those of the files.

A run hashes its input, which in a folder means reading unused columns too. The warehouse keeps those hashes. When its key is repeated, files that may have changed
since, by their identity and times or their ETag, are read again; if the run is still open, the command first waits for its end. A copy of the night returns the old result, and any change to
a file is other input. On S3, the ETag stands in for the parts of a Parquet object that the run did not read. Where it is no MD5, as with SSE-KMS,
another upload or a copy cannot be compared, so the repeat is refused and points to `output`.

A line is as `md5sum`, `sha1sum`, `sha256sum` or `sha512sum` writes it. Or it is a path, optionally followed by its size in bytes and by such a checksum, each after
a tab. A path may be a marker such as `_DONE`. The run is refused, naming each path, if one is missing or has another size or checksum.
Checksums cost one more reading of those files before the run starts, which the workers share.
If LIST names files of a source, any other file of that source is refused too. So is a listed file that no source reads, if it has the
ending of a format (other than a plain `.json`, which may be a marker), or if a glob just misses it, as `*.txt` misses `b.TXT` and `b.txt/part-0`. The files of an Iceberg table count as markers.

Even without a list, a run is refused if a folder that it searches shows that the delivery is not whole:

| The folder has | What to do |
|---|---|
| `_temporary` without `_SUCCESS`, as while Spark or Hadoop writes. Above a folder such as `day=1` it counts too. | Wait. If the job has failed, delete `_temporary` and deliver all files again. |
| A file such as `_north.csv`, which the path would read but for its underscore | To read it, rename it or list its path too. To leave it out, move it or write `events/[!_]*.csv`. |
| A file that differs from its checksum in `b.csv.sha256`, or in a list such as `SHA256SUMS` or `night.md5` | Deliver it again, or correct the checksum. MD5, SHA-1, SHA-256 and SHA-512 count, and a checksum in `--expect` goes first. |
| `b.csv.sha256` without `b.csv` | Wait for the file, or delete its checksum. |

None of these refuses the repeat of a published key.
A list names files by their paths from its own folder, as for `sha256sum -c`. One called `SHA256SUMS`, `SHA512SUMS`, `SHA1SUMS` or `MD5SUMS` counts from any folder
of the input above them. Only `--expect` made a whole list binding: a file that `SHA256SUMS` named could be absent. A job that appends to a folder with an old `_SUCCESS` is not seen.

Nothing marks the end of a plain CSV file. Unless its size or checksum is listed, a run waits until it has been quiet for 3 s (12 s if its size is a
multiple of 1 KiB), and fails if a pinned copy has grown or is open for writing at the commit, which waits until it sees one.
A file whose time is over five minutes old is not waited for, so clocks must agree that closely. Not every writer can be seen, so without such a list or a marker, the sender must upload under a name that no path matches, and rename the file when it is whole.

### Workers' own disks

The same path on several machines means copies of one file. If one is missing or unreadable, at admission or later, another is read. A result always
rests on one version: copies that are seen to differ refuse admission, or fail the run that meets both. So correct a file on all
of its machines. Once admission has refused differing copies, every leader refuses the older one while the later one's machine is down, until the
file is written anew. A copy on a machine that is down cannot be seen, so only a listed checksum always keeps a stale copy from being billed. Each machine then
hashes its own copies, and any that differs refuses the run.

Admission needs `--expect` or `--expect-files`, and waits for every machine that sends heartbeats. One that joins or returns later
offers its copies to the run. It first compares each with checksums of a pinned copy, so one that differs is never used; the leader's log names it.
A file of over 256 KiB has such checksums only once a pinned copy has been read. So while a machine is absent, admission
reads the files that have the fewest copies, unless those are three or more. Without checksums, the run waits for a pinned copy.
