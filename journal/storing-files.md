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

## Fewer bytes

Bytes a value, on columns made like the night's:

| `event_time` | |
|---|---|
| Plain | 2.84 |
| Dictionary | 3.43 |
| Differences, Snappy (0.2.0) | 2.00 |
| Differences, zstd | 1.84 |
| Differences in whole bytes, zstd (**kept**, `2572c11`) | 1.58 |

`shipment_id` (5.19) and `amount` (about 2.1) are random digits and do not shrink. A line is about 5% smaller.
