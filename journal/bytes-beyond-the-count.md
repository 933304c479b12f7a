# The bytes that a close read beyond its own count

In [the proof](the-proof.md) the store served 70 GB during a close that counted 60, and 1,690 GB during an unprepared run that counted 1,547. We found two causes.

## The checks of earlier runs read beside the close

[The checks](checking-published-bytes.md) wait five minutes for an idle cluster, and then read beside its runs for a tenth of the time. **Time without workers counted as waiting.** So the patience was over before a close began,
and its new workers were handed the last run's 11 GB of output.

To see it, we published a run on the slow store, killed the worker, waited for longer than the patience (set to 30 s), and ran again with a new worker. The store's log has the reads of the first run's 11.5 MB:

| MB | During the second run | After it |
|---|---|---|
| Before | 11.5 | 0 |
| Now | 0 | 11.5 |

The five minutes now count only while the cluster has workers. A cluster that has them only during its runs would then never be checked, so after a day without an idle moment the checks read beside the runs as before.
We rejected adding up the busy minutes of several nights: after five closes, every later one would have paid.

**Real nights gain less than the benchmark does.** Its closes follow each other, so there was always an unchecked run. Workers that prepare all evening check the last night then.

## A run counts the bytes that it uses

`fetched_bytes` has the ranges that the scans needed. A request also brings the unused columns that lie within 128 KiB between two such ranges, and the admission reads footers and samples.
In [a close of 54 late files](late-files.md), the log had 1,184 MB from the scan on for a count of 1,139, which is 4% more, and 50 MB in the admission. We left that: leaving the gaps out takes more requests, which cost the store more than those bytes.

## The account

This is arithmetic on the proof's figures, since its store kept no log. Preparing had no earlier run to check, and read 6% beyond its count. What is left is close to the same rate in each run, as the checks' tenth of the time would be.

| Run | Beyond its count, GB | 6% of the files that it scanned | The rest | That in GB/s of the run |
|---|---|---|---|---|
| A close of 59 s | 10 | 1 | 9 | 0.15 |
| Its correction, of 51 s, without late files (taking its count as 45) | 7 | 0 | 7 | 0.14 |
| Unprepared, 386 s | 143 | 95 | 48 | 0.12 |
