# Late files in few, large requests

## The problem

In [the full close](the-proof.md), 864 late files of 15 GB cost 7.5 s. That is 2 GB/s from a store that gives 5.2.

A scan fetched its first 16 MB in requests of 1 MB, so that many connections would bring what it needs at once. Blocks grew only with the bytes that lay before them. An unprepared task soon has large blocks,
but a task of a close has one or two files of 17 MB, and so never had any.

**Small ranges cost the store far more than we had thought.** curl read 280 MB of one object from a MinIO of four nodes with one parity shard, two or three times with each size. The ranges were not aligned, except in the last two rows.

| Ranges | The store's processor seconds | Bytes between its nodes, for each that it served |
|---|---|---|
| 1 MB | 3.2, 2.5, 2.4 | 2.06 |
| 1.2 MB | 2.4, 2.2 | 1.88 |
| 2.4 MB | 1.4, 1.1 | 1.44 |
| 4.8 MB | 1.1, 0.7 | 1.22 |
| 8 MB | 0.9, 0.7, 0.7 | 1.13 |
| Exactly 1 MiB, aligned | 2.2, 1.8 | 2.01 |
| One byte less, aligned | 2.3, 2.1 | 1.01 |

That fits a store which reads whole stripes of 1 MiB, and one more if a range ends on a boundary. We had guessed that aligning would do, but it saves no processor time.
Where its own network is the limit, as on those machines, it would halve the rate. We infer that this was the cause there, and have not measured it there.

## What we changed

- **A first block is 1 MB times the number of scans that the process has fetching.** One scan alone begins as before. Sixteen have their connections between them, and each takes a file in one or two requests.
- **Beside stored rows, a file goes whole to one task,** unless it is larger than a task's share. A task can then have up to twice its share.

One worker of four slots and 12 GB closed 72 files of the full night's sizes (seed 77), of which 54 were late. The slow store gave 30 ms a request, 80 MB/s a connection and 390 MB/s in all, over plain HTTP.
So the scan's 1,185 MB needed 3.04 s. The builds took turns on a crowded machine, and all tables were equal.

| | Scan, s | GET requests from the scan on | The store's processor seconds |
|---|---|---|---|
| Before | 4.04, 4.08 | 847, 837 | 2.6, 2.2 |
| With larger first blocks | 3.35, 3.48 | 410, 402 | 1.9, 1.8 |
| And with whole files | 3.34, 3.36 | 396, 387 | 1.8, 2.0 |

The scan went from 1.33 times its limit to 1.10. Whole files gain next to nothing here: 14 requests. These runs are from before stored rows were regrouped.

## What we left

- **A footer is still read twice,** by the admission and by the scan. Handing it on takes a place in the plan, and would save one of a file's requests, which [an early task](fetching-ahead.md) already hides.
- **The sizes of a file's parts** take two or three requests without a body. They run beside the scan.
- **Storing the late rows** was already off the path: a task hands its bundle to another thread, and ends.
