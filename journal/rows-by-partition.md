# Rows stored by partition, and an early dedup: not built

Release 0.20.0 [built the last layout below](slices.md), in a form that answers its objections.

## The problem

At full size, the scan, the first exchange and the dedup are [51 of a close's 72 s](where-the-time-goes.md). If stored rows lay by partition, the dedup's tasks could fetch them, and the first exchange would vanish.
All here is **arithmetic** on that run, unless it is marked as measured. It had 44 GB of stored rows in about 1,500 bundles, 1,300 partitions, 16 workers, and a store that gave 5 GB/s.

## By partition

| Layout | Requests of a close | Each | Against it |
|---|---|---|---|
| Today | 22,000 | 2 MB | The rows are decoded, routed and sent once more. |
| Each bundle by partition | 1,950,000 | 23 kB | At 30 ms and 32 requests a slot, that is 14 s of waiting, and 140,000 requests a second. S3 promises 5,500 for a prefix. |
| 128 buckets, one for each slot | 192,000 | 230 kB | One task for each slot, on machines whose speeds differed by two to four times. |
| 16 buckets, one for each worker | 24,000 | 1.8 MB | It spares the network but not the routing, and ties each sixteenth to one machine. |
| Bundles merged to 1.3 GB, by partition | 44,000 | 1 MB | See below. |

**Only the last can win.** It would spare about 300 core-seconds of routing, at [200 ns a row](pages.md), and perhaps 500 of sending and receiving 41 GB. That is 6 s of 128 cores, and the 3.6 s in which blocks were still under way.
The larger losses of those 51 s are slots that wait for their rows and homes on slow machines, and fetching ahead and homes by speed remove both without a new layout. So about 10 s are left for it, at this price:

- Merging moves the rows through the store twice more, so preparation and close would take 1.12 times the bytes of a run, where 1.15 is allowed. The last hour's bundles are unmerged in any case, and need the exchange.
- Each row needs its file's number, so that a withdrawn or corrected file can be taken out.
- **A miss is no longer local.** Today a damaged entry costs one task one file. A merged bundle stands for 2,500 files of 50 GB. If it expires or is deleted during the run, each of the 1,300 tasks lacks a part of every one of them.
  The run would have to be planned anew, where today a task gives the same rows whatever it finds.
- The number of partitions and the hash would be fixed in the evening, before the cluster is known.

It was not built. On the slow store a close's whole scan takes under 2 s, so one machine could not show a gain either. Measure a full close with fetching ahead and homes by speed first. If the scan's stage is then bound by cores or by the workers' links, and the close is within 10 s of its target, this is the next step.

## An early dedup (measured)

These are the rows that pass the main job's stable filter, of 60 million events (seed 58231), counted by DuckDB.

| Deduplicated | Rows | Fewer by |
|---|---|---|
| Not at all | 2,998,918 | |
| Within each file | 2,998,577 | 0.01% |
| Within each 16 neighbouring files, about a bundle | 2,994,232 | 0.16% |
| Over the whole night | 2,847,683 | 5.0% |

Copies come from other depots, so what can be taken out again with its file saves nothing. Even the whole dedup would save a twentieth, and would have to keep the losers for a withdrawn winner. **It cannot win on this night.**
