# Storing a task's files

## The problem

The last stage was a fifth of the run. On 64 real workers it took 5.9 to 8.1 s, of which a worker was idle for 4.3 to 6.5. A task held its slot
during its upload, and held back its blocks until the upload ended, so the lines waited for the invoices' files.

## The roofline

Bare uploads with curl, 27 MB from each of 64 workers, to a MinIO of 4 machines with 4 cores and two parity parts. Seconds until a worker had stored all:

| | Least | Median | 90% | Most |
|---|---|---|---|---|
| Three files at once | 3.0 | 4.0 | 5.8 | 10.8 |
| Three files, one after another | 1.0 | 3.8 | 5.9 | 7.0 |
| One file | 2.6 | 4.0 | 5.3 | 8.3 |

One trial each. During a run's last stage a store machine spends 6.5 of its 9 busy CPU seconds in the kernel. The store is the limit, and its slowest
request decides. The lines cannot be written earlier, since each holds an invoice number, which needs the count of all invoices before it.

## The design

A task's files go to scratch. The task then releases its blocks, leaves its slot and reports that it is *storing*; it has finished only when the store has
the files. The scheduler treats storing as a phase of its own ([scheduler-policies](scheduler-policies.md)). Tasks of a stage take the gateways in turn.

| Last stage on 64 workers, with the commit | Seconds |
|---|---|
| 0.2.0: the upload in the slot | 5.8, 5.9, 8.1, 6.7 |
| All of a worker's files at once (`1d6046a`, **the loser**) | 7.1, 8.0, 10.0, 6.3 |
| One upload a slot at a time, gateways in turn, and zstd for times | 7.8, 7.2, 5.1, 5.4, 4.9, 4.7, 4.7, 5.5, 7.4 |

The medians are 6.3, 7.6 and 5.4 s. The three changes of the last row were not timed apart, and the spread is as large as the gain.

**The wrong guess** was that more uploads at once would fill the store better. It was full already, and more requests only lengthened its tail.

The store's tail is in [late-uploads](late-uploads.md).

## What a request costs the store

MinIO 2025-01-20 as six processes on one busy machine, with two parity parts and without `MINIO_FS_OSYNC`. CPU seconds of all six for each GB, as medians of
three trials of 16 uploads at once. System time varies by about 0.5.

| Files of 13 MB | User | System |
|---|---|---|
| Signed body and CRC32 (0.3.0) | 3.8 | 3.1 |
| The same on a new connection each time | 3.6 | 2.8 |
| The same with `Expect: 100-continue` | 3.9 | 3.0 |
| Signed in chunks of 128 KiB | 3.9 | 3.0 |
| Unsigned, with CRC32 | 3.1 | 2.6 |
| Unsigned, with no checksum | 3.0 | 3.3 |
| Unsigned, with a signed `Content-MD5` (**kept**, `62aa4fe`) | 2.8 | 3.3 |
| Unsigned, in two parts | 4.9 | 8.5 |

MinIO computes the MD5 whatever is sent, so that check is free, and it is the one that every store makes. A worker pays about 5 ms more for each file.

| Signed files of | 0.3 MB | 1 | 3.25 | 6.5 | 13 | 26 | 52 |
|---|---|---|---|---|---|---|---|
| CPU seconds for each GB | 124 | 39 | 12.3 | 9.0 | 6.8 | 5.8 | 5.5 |

So an object costs about 35 ms, as much as 7 MB. **Streaming row groups was not built**: S3 must know a request's length, parts double the store's CPU, and a
task computes for only 0.3 s. A worker's first file is already on the wire while its second task computes.

A real worker's upload thread takes 50 ms in a run. The SDK writes 4 KB at a time, which is 16 ms of that and was left. But a process's first upload took 150 to
210 ms of CPU after the warm-up, which stopped short of the HTTP client. Rehearsed through a socket it takes 50 to 70, and later ones 40.

## Fewer bytes

Bytes for each line of a night of 40 million events. The entropy is that of the values, or for times that of their steps, each taken alone.

| | 0.3.0 | Now | Entropy | Form |
|---|---|---|---|---|
| `shipment_id` | 5.20 | 5.13 | 5.00 | Differences in blocks of 2,048, not 128 |
| `amount` | 2.08 | 1.82 | 1.57 | A sorted dictionary, codes in whole bytes, zstd |
| `event_time` | 1.72 | 1.53 | 1.01 | Differences in whole bytes from one base for the whole page, zstd |
| `kind` | 0.12 | 0.07 | 0.07 | zstd for Snappy |
| The other three | 0.14 | 0.05 | | As for times; a dictionary for the entity |
| In all | 9.27 | 8.61 | 7.65 | |

The writer tries four forms on 32,768 values of each integer column, and keeps the smallest. Of the 7%, row groups four times as long give 1.1. Spark 4.1 with both of its
readers, pyarrow, Polars and DuckDB read the same rows from all seven tables. **It costs CPU**: 1.3 million lines take about 80 ms, against 65. A third of that is zstd.

| Tried, in row groups of 122,880 | Bytes |
|---|---|
| `shipment_id` plain, with zstd at levels 1 to 7 | 5.71 to 5.51 |
| `amount` plain with zstd; differences in whole bytes; a dictionary by frequency; a sorted one | 1.90; 2.23; 1.91; 1.87 |
| `event_time` plain; with a base for each block, as in 0.3.0; one base; that at level 7, in thrice the time | 3.30; 1.74; 1.55; 1.49 |

**The wrong guess** of 0.3.0 was that amounts are random digits. Their differences nearly are, but half of all amounts lie within a few thousand cents.
Long blocks made the journal's amounts 15% larger, since an outlier widens its whole block, so short blocks stayed as a form.
`BYTE_STREAM_SPLIT` should store the ids in 5.0 bytes. It was not tried, since not all readers take it for integers.
