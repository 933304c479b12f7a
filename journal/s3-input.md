# Input from S3

## The problem

S3 answers after some 25 ms, and sends about 80 MB/s on a connection. A scan had one row group under way, waited for each
footer, and read 145 MB/s. The leader read every footer itself.

The figures are from a MinIO behind a proxy that adds 20 to 30 ms to each request and caps each connection at 80 MB/s,
over plain HTTP. One worker with one slot and 3 GB ran the settlement. The machine's 32 cores had a load of 20 to 55 from
other work, so the worker had less than a core when pinned to one, and was given two where marked. Most figures are
of one or two runs, after a first one; CPU seconds vary by a third.

| Input | Fetched |
|---|---|
| Large files: 30M events in 15 Parquet files, in 10 tasks | 1.53 GB |
| Small files: the same events in 902 | 1.63 GB |
| CSV: 8.4M events in 4 files | 1.53 GB |

## The roofline

curl, with 24 ranges of 4 MiB at once, gets 1,100 to 1,150 MB/s, and 387 MB/s when the proxy also caps the link at 400.
So the large files need 1.4 s and 4.0 s. The core has its own limit: scanning the small files from a disk's cache took
1.5 s, and `HttpURLConnection` alone takes 0.45 s a GB. Without the SDK, one such core could scan about 0.7 GB/s.

## The design

- A reader says all that it will read (`OpenFile.foresee`). Ranges less than 128 KiB apart are merged, also across small
  row groups, and cut into blocks. The first blocks of a task are small, so that more connections bring them.
- A row group that is too large to hold, or a CSV split, is streamed: each column's blocks are ordered by how far
  into the column they lie, and dropped behind the reader.
- All files of a scan share one `Window`. Footers of the following files are read side by side.
- A read is raced like the leader's requests, against the usual time of reads, and also when there is only one address.
  Each try fills arrays of its own, since a loser may write after the winner's arrays are in use again.
- The JDK keeps five idle connections to a host unless it is told otherwise.

## What each step gained

Seconds of the scan's stage; the rows differ in load as well as in code. \* marks two cores.

| | Large | Small | CSV | Large, 400 MB/s | CSV, 400 MB/s |
|---|---|---|---|---|---|
| Before | 10.5 | 36.4\*, a first run | 11.1 | | |
| A window of 96 MiB, all under way, in blocks of 4 MiB (c0a88bf) | 3.1 to 3.5 | 4.1 | 2.9 | | |
| 128 MiB, all under way, in blocks of 8 MiB | | | | 5.3 | 5.5 |
| 48 MiB under way | | | | 4.6\* | 5.6\* |
| 64 MiB under way (6c12447, "Ask the store for larger blocks, and for fewer at once") | 3.7 to 4.0 | 4.5 | 4.5 | 4.9\* | 5.3\* |
| 48 to 128 MiB, by the pace of requests (**kept**, 81196a8) | 3.1\* | | 3.3\* | 4.6\* | 5.3\* |

At 400 MB/s that is 86% of curl's speed for Parquet and 75% for CSV. With no cap it is 45%.

| Change | Before | After |
|---|---|---|
| Repeating late reads, when one request in 100 waits 5 s\* (with the window; a first run) | 40.6 s | 5.0 s |
| Fetching both cuts of a split at once, in 0.4 GB of CSV without quotes\* | 5.9 s | 1.9 to 2.2 s |
| The same in CSV with quotes, where the search ends early\* | 5.3 s | 5.3 s, and 2% more bytes |
| Rehearsing 300 reads in the warm-up: CPU of the first 1.5 GB read | 4.7 s | 4.0 s, for 2 s more of warm-up |
| Worker's CPU a GB over a whole second run, large files (c0a88bf) | 3.6 s | 3.3 s; 2.5 s in a third run |
| The same for a first run of CSV | 3.5 s | 2.5 s; 1.7 s in a second |

A worker with 400 MB ran all three inputs, straight from MinIO. Its invoice lines for the small files had the checksum of the old code's.

## Admission

Footers cost the leader a request each, 32 at once, or two if they had over 16 KiB. Now one request brings the last 64 KiB. The leader makes
the one listing, and each machine's worker surveys a share. The leader reads the shares of those that fail or are late,
so errors and results are those of a survey without workers. With four workers on this machine, pinning 902 files took 1.1 s;
the gain is to be expected only with thousands of files, and is not measured.

## Wrong guesses

- That more under way cannot hurt. A full link shares itself evenly, so a task's last 100 MB arrived together, and the link
  was idle while they were decoded. A fixed limit mended that and slowed a fast link, hence `Pace`.
- That the bytes' copies would be the client's cost. In a profile of warm runs the socket and its copy had 6% of the samples, the copy to
  the page 4%, and the SDK's work for each request 12%, beside 18% for the compiler. Alone, 375 reads of 4 MB took 1.8 s through the SDK and the
  race, and 0.7 s with a presigned address and `HttpURLConnection`.

## Reading ahead, as of 0.11.0

### The page cache

Files of a folder are read ahead through the operating system's cache. On Linux, if one machine's share of the needed columns is larger
than its available memory, they are read directly from the disk instead, which takes less processor time and evicts nothing. A scan then holds up to
24 MB of buffers.

### S3

Each node has its own [endpoint and credentials](../docs/procedures.md#choosing-a-store). Only the needed columns of a Parquet file are
fetched. Nested columns and unusual types go through a local copy in the temporary folder.

A scan reads ahead across row groups and files, by up to 128 MiB and a sixteenth of the worker's heap, so a worker with
under 3 GB may not fill a fast link. Every read names the object's ETag, and one that is late is sent again.

## What is left

- Signing reads without the SDK's pipeline would save up to 0.7 s a GB, at the price of a second way to address
  objects and read errors. Not built.
- Tasks do not overlap. Each waits two round trips for its first rows, and the link is idle while its last blocks are
  decoded: 60 ms a task for Parquet and 130 ms for CSV at 400 MB/s. Fewer scan tasks for input on S3 would shrink that.
- Not measured: TLS, and S3 itself. On [real machines](earlier-clusters.md#input-on-s3) the scan gets about four fifths of what bare reads do, and admission takes 3 s.
