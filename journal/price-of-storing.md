# What storing costs a run, and when it is worth that

## The problem

From the page cache, 0.17.0's [first run was a tenth slower than 0.15.0's, and later ones 3 to 7%](checks-of-0.17.0.md). The target is no slower. A run stored its rows whenever they were small, whatever the files had cost to read.

## The cause (measured)

This is `settlement.sql` on 60 million cached events (seed 58231), on one cluster of two workers with four slots. Runs with and without `--without reuse` took turns, and the shelf was emptied before each.
**The machine's load was 100 to 300 on 32 cores, so only processor seconds are given,** those of the workers' tasks. Each cluster's first two runs and a profiled one are left out.

| CPU seconds of tasks | By default | `--without reuse` |
|---|---|---|
| Always storing, 81 MB | 6.9, 8.2, 7.9, 7.0 | 6.3, 6.1, 7.0, 5.7, 5.2 |
| Storing while reads take over 1 ns a byte | 8.2, 7.7, 7.2, 7.7 | 7.3, 6.5, 6.6, 6.6 |
| **Over 4 ns a byte** | 7.6, 6.8, 7.5, 7.5 | 7.3, 6.8, 6.9, 7.3 |

So storing cost 1.4 s of 6.1, and now the default costs 0.3 of 7.1. In a profile it was 58 of the scan's 333 samples: 24 to encode, and 26 to join, check and write the entries. Half of that could be tuned away at best.

## The options

| Rule | Against it |
|---|---|
| Store in the background | The cores are the limit, so the work only moves. |
| Never store from a folder | A shared folder may be as slow as a bucket. |
| Store unless the input fits in the page cache | A new worker has nothing cached, and a second run deals the files out differently. |
| Ask the kernel how many bytes came from a disk | Only Linux says, and not for every file system. |
| **Time the reads** | A crowded processor looks like a slow disk. |

Each read of a file is timed. A split is stored if its task's reads have so far taken over 4 ns a byte, which is 250 MB/s for one slot. Bytes that were fetched ahead cost only their copying, so this measures waiting.
Storing costs about 0.45 ns for each byte read, and the scan about 2 without waiting. So at the threshold it adds 7% if no wait hides it (arithmetic), and less beyond.

At 1 ns, reads that had merely lost their core counted as waiting, and a fifth of the rows were still stored.

Three cases are stored without asking. A bucket's bytes cost money and requests. Text and records are dear to parse wherever they lie. And a source of under 128 MB costs too little to matter, so a small input behaves alike every time.

## What it costs, and what is not shown

A correction of a cached night now scans it again, where it had read the stored rows. `prepare` still stores them.

The runs were not compared with 0.15.0 again, and not on a quiet machine. A first run has other new costs, such as [finding the stable filter](preparing.md), which this does not touch.
No test has a slow disk: `ReadPaceTest` has only the rule's sums.
