# Regrouped rows: each task of the dedup fetches its own slice

## The problem

In [the full close](the-proof.md#where-the-seconds-go), 44 GB of stored rows came from the store to a scan task, were decoded, routed and encoded, and crossed the network a second time to the dedup. The scan and the dedup took 38 of 58 s, one after the other.
On the worst night the scan ended after 72 s, because a silent worker took a sixteenth of every partition with it.

[Storing the rows by partition](rows-by-partition.md) had been rejected by arithmetic, for four reasons: too many requests, work that is tied to one machine, misses that are not local, and a count of partitions that is fixed in the evening.

## The options

Only the last was built. The figures of the others are **arithmetic**, for 16 workers, 512 partitions and a store of 5 GB/s.

| Design | Scan and dedup | Against it |
|---|---|---|
| Each small bundle in 32 buckets, and a scan task for a bucket on the home of its partitions | 24 s | The rows are still routed and held. Scan tasks and partitions must move together when homes follow a machine's pace or a worker is lost, which is the worst night. After a miss, 32 tasks read the same files. |
| The dedup's stage gets a second scan in the plan, of its slice | 17 s | Every task needs every file's name and pin, and the revisions' counts of the first edge become wrong. A plan without its bundles reads the night 512 times, and a committed run is made again from its stored plan days later. |
| `prepare` writes the large bundles directly, from what a worker has gathered | 17 s | It spares 88 GB of the store's traffic. But a watch stores a few files at a time, and a sample, a sieve or another key needs the rows by file. |
| **A second copy in slices, and references in the blocks of an unchanged plan** | 17 s | Twice the room on the shelf, and one more pass of `prepare` over the stored rows |

## How it works

**Regrouping.** When a pass of `prepare` has stored every file, it plans the pipeline with samples, to learn the columns and keys of the scan's edge (`Slicing`). `Lots` cuts the files into about 16 lots of neighbours, of 32 MB to 3 GB, each of which [takes a whole worker](preparing-without-pauses.md#regrouping). There were 48 at first, but MinIO serves an unaligned read of 2 MB at twice the cost a byte of one of 6 MB.
One slot routes a lot's stored rows into 1,536 slices with the exchange's own router, and stores them as one bundle (`Regrouping`). The bundle also has a `Member` for each file, under the name of that file's stored rows: what was read of it, the digest of its rows, and their count in each slice.
A lot that is late is given to a second worker too.
A watch makes small lots early in the evening, and regroups those again that are under a quarter of the present size.

**The scan.** The plan has the same stages and edges as ever. A scan task makes its files' names itself, as before, and looks them up in the regrouped bundles that the hints name (`ReferredSplits`).
For the members that it finds, it sends each partition a `Reference` of about 200 bytes in place of the rows. Whatever it does not find, it reads and sends as usual: late files, corrected ones, and those whose bundle has gone.
A withdrawn file is in no task, so nobody refers to it. The task reports the rows, digest and counts that it would have had if it had sent everything, so two attempts agree even if only one found the bundle. Retries, copies and revisions therefore did not change.

**The reader** joins the references to each bundle, and fetches its run of slices with one request (`ReferredRows`). It drops the rows of members that no block has named, and checks that it got as many as were promised.
Its blocks are tiny, so any worker can take it, and it is sent ahead and fetches before its turn [as a scan does](fetching-ahead.md).

**The planner** only rounds the partitions up to a divisor of 1,536, and gives the scan three tasks a slot in place of ten.

**A miss** before the scan task has run costs that task its files, as it always did. But a slice that is damaged, or deleted between the scan and its reader, stands for rows of 1,800 files. The reader then deletes the bundle and fails, and on a second such failure the run starts again without references.
So the cost is at most the time so far and one ordinary close. To let the reader scan those files itself would have been local for a flipped bit, but a deleted shelf would have had 512 tasks read the whole night each. An outage of the store holds the task, as it does any other.

**Stripes.** A store keeps an object on a few of its machines, and every task reads every lot. With 48 objects on 16 sets of drives, the busiest set would serve about 2.2 times the mean (arithmetic). So in a bucket a large bundle is stored as objects of 64 MB (`StripedObjects`), which also lets its upload use eight connections. That was not timed alone.

## Measured on one machine

These are counts of `settlement.sql` on 100 million events (seed 77141), with four workers of two slots.

- A slice takes 32.3 bytes a row where a file's rows take 29.9. The member's number costs 1.1, and the depot, which is constant in a file, 1.2.
- Regrouping takes about 450 ns a row on a busy machine, so 14 s for a lot of 900 MB. Each row is decoded and digested twice, once for its member and once by the router.
- With the full night's 512 partitions forced on 352 scan tasks, a scan task took 46 ms.

[The full night](close-of-0.20.0.md) has the seconds.

## Wrong guesses

- We first meant to put the references on an edge of their own, as one broadcast. But a reader may get the blocks of two edges from different attempts, of which one has referred to a file and the other has sent it. A reference must lie in the block that it stands in.
- A digest of the rows seemed enough for two attempts to agree. The exchange also digests how many rows each partition got, and that is why a member has 1,536 counts.
- The first test that the key belongs in a slice's name passed without it. Changing the key had also changed the order of the edge's columns, which is in the name too.

## What is left

- Rows with [piles](piles.md), and scans that feed a sieve, a second reader or a further filter, are not regrouped. So the hard night gains nothing.
- A plan with more than 1,536 partitions sends its rows.
- The dedup cannot begin before the late files are scanned, and no longer folds on arrival.
