# The scan in pieces that fit the cache

## The problem

Reading, Snappy and decoding took 17 CPU s of 200 million events, against an estimated limit of 6. **We took 10 to 13% off, and missed that limit by far.**

A throwaway program ran `Scanner` with a worker's JVM options over 25 to 43 million events, with the job's filter and 17 columns. The machine was an Intel Xeon (model 207, 2 MB of second cache)
under a load of 40 to 100 on 32 cores, so the variants ran at the same time on the same core. Figures are the process's CPU ns a row in warm passes. Digests of the rows and the files' CRCs were equal.

| Change | Before | After |
|---|---|---|
| Large Snappy pages are read, hashed and decoded 128 KiB at a time, and unread bytes are hashed without a copy to the heap | 94 to 102 | 83 to 91 |
| The same past the page cache, where unread columns now come in their row group's request | 81 to 91 | 73 to 85 |
| The same on pyarrow's small pages; with zstd | 78; 184 | 76; 184 |
| Tags are found by lookups in one vector, and adjoining reads share one running CRC | 82 to 86 | 77 to 85 |
| CSV: backslashes are marked with the delimiters, not sought in a second pass | 292 to 311 | 258 to 271 |
| CSV: a decimal of up to eight bytes is read from one word | 270 to 300 | 262 to 284 |

[Pieces had gained nothing](scan-task.md#what-failed) on a Zen 5, where only the copy and the hash were cut up. Here 64, 128 and 256 KiB were level.
Lookups in one vector had lost 5% of Snappy there, in a form with more operations. Intel's processors take three for a lookup in two vectors. **Neither change was timed on AMD.**

What remains is Snappy at 47% (finding 16, planning 10, moving 19), the kernel's copy at 14%, and no other step above 3%. The scan's own code is 2 of the 23 s that the compilers take in a first run.
On real workers the disk already overlaps the decoding: they waited for it for 1 to 2% of the scan.

## The unread bytes

A repeated key must return the old result for a copy, and refuse any change, even in a column that nothing reads.

| Option | Verdict |
|---|---|
| Hash only what is read, and the footer | No result would be wrong, but [a change would pass for the same input](bugs/input-that-nothing-checked.md) |
| Refuse a file whose stamp has moved | Refuses every copy |
| Hash the rest after the commit | Leaves a time in which neither answer is known, and a cluster that is stopped after its run never gets there |
| **Hash it once a run, along with the columns that are read** | Chosen. The promise is as it was |

`Coverage` picks the scan that decodes the most, among those that surely pass over the whole source. A stage with a limit or a join may stop early, so if there is no other, each scan still hashes all.
So **leaving out columns still saves no I/O in a folder's only scan.** An exact promise needs those bytes read once before they can change. It saves all of it in the other scans, and in samples.

## Other nights

The settlement of 0.8.0 on 43 million events (10 million as CSV), 4 workers of 2 slots on 8 cores of a busy machine. One fresh cluster each: the first run, then the last of four, in seconds with CPU seconds
in brackets. Invoice lines had equal checksums. The new figures include other changes since 0.8.0. MinIO shared the cores, and its CPU is not counted.

| Input | 0.8.0 | Now |
|---|---|---|
| By pyarrow | 5.3 (32), 2.7 (12.7) | 4.8 (30), 2.4 (13.3) |
| By Spark | 5.6 (30), 3.4 (13.2) | 5.2 (30), 2.8 (12.1) |
| By DuckDB with zstd | 5.8 (35), 3.9 (19.0) | 4.7 (31), 2.7 (15.8) |
| On MinIO | 9.7 (52), 5.1 (22.2) | 9.1 (53), 4.0 (20.1) |
| CSV, before its two changes above | 5.2 (29), 2.5 (9.5) | 4.2 (25), 1.8 (7.9) |
| CSV, after them, under more load | 5.6 (30), 2.9 (10.8) | 4.5 (27), 2.0 (9.0) |

A row of CSV costs the scan three times what one of Parquet does, so that gap was worked on. A quarter of it is the check of declared columns in dropped rows.

## What failed

| Idea | Result |
|---|---|
| zstd-jni 1.5.7 with a kept context, for aircompressor's 1.5.6 | 141 to 157 against 141 to 160. The library is three quarters of such a scan |
| Decoding tie-breakers only for tied rows that differ | Not built. By the generator's rules, every row group would still have some |
| Moves without bounds checks, by indexes of 16 bits | Not built. The compiler needs an array of constant length, and all checks together are 7% of Snappy |

## What is left

- The SDK's pipeline took more than the bytes' copies on MinIO. [Reads now go round it](filters-on-codes.md#other-forms-of-the-night).
- A sender's checksum in `--expect` could stand in for the unread bytes, as an ETag does.
- `Coverage` could accept a join that never skips its probe side.
