# Many files, and a leader that opens none

## The problem

The leader listed a bucket one page after the other, each glob of a list by itself, and seven years of daily folders for one day's rows. It dealt the footers to the
workers once, gave up on a share after 20 s, and then read that share again itself. In a folder it read every footer, and everywhere it read the samples.

## Who reads

| Option | |
|---|---|
| A longer time-out, by the number of files | A guess at the store's speed, and a hung worker would cost all of it |
| Shares small enough for 20 s | Also a guess. It does nothing for workers' own disks, where a share is the whole disk. |
| **A worker says every 2 s that it has read more files, and the time-out starts anew** | Chosen. With a store that takes 1 s a read, each of 1,500 footers is now read once. |

Shares have at most 2,048 files, and go to the workers as they come free. One that is late is also given to an idle worker, and the first call goes on. Samples and comparisons of copies go the same way.
A worker that sees another size or time than the leader's listing is not believed, since its mount may be stale.

**The price.** Four cold workers compile the survey four times, where the leader did it once. On a quiet machine a first run's pinning of 902 Parquet files went from 0.16 to 0.22 s, and that of 900 CSV
files from 0.67 to 1.2 s. Later runs gain: 0.14 to 0.09 s, and 0.57 to 0.49. We took the loss for the rule's sake, and softened it. On a loaded machine, one run each:

| | Pinning of the CSV files, first run and second |
|---|---|
| 0.9.0 | 0.93, 0.78 |
| Each share has eight voters for the types. These were a cluster's first CSV runs, after Parquet ones. | 2.1, 1.1 |
| The leader names eleven likely voters, and asks again only if fewer than eight have records | 2.2, 0.92 |
| The start-up cache is also recorded on CSV files | 1.8, 0.78 |

## Listing

Globs are listed side by side, a prefix that several share once, and each table's log once. 60 globs took seven listings each, and now take one.

A long listing is cut into ranges that are listed at once. The first version cut at the digits that the first page was counting in. That suits `part-00000` and nothing else: in daily folders of
1,000 files every cut was empty and still cost a page, and the leader spent 26 CPU seconds on parsing them. Now a range is cut after three pages, at the next folders if it has any,
and its first page is short. If keys ever come out of order, the prefix is listed again in one row.

`reckon explain` of 100,000 one-row Parquet files in 100 daily folders, with MinIO, three workers and the coordinators on the same 8 virtual cores of a heavily loaded machine. One run each:

| | Seconds | The leader's CPU seconds | The workers' | MinIO's |
|---|---|---|---|---|
| 0.9.0, which threw all three shares away | 64 | 120 | 121 | 159 |
| Cuts at digits, with a profiler in the leader | 54 | 47 | 116 | 119 |
| **Cuts at folders** | 40 | 17 | 125 | 114 |
| The same with a filter on one day: a cluster's first request, and its second | 3.4, 1.6 | 1.8, 0.6 | 10, 5 | 1.3, 1.1 |

The first line was its cluster's first request, and the next two were its third. The cores are now full: each footer costs the S3 client and the store about 1.2 ms each.
More workers help until the store is the limit. Reading fewer footers would be the next step.

## Leaving out folders

The filter is known only after binding, and binding needs the columns. So the pipeline is bound on one file of the last folder. The filter's terms on keys are then computed for the names of one level of
folders at a time, and only the folders that pass are listed. If their columns differ from that file's, it is bound again. After any failure it starts anew with all folders, so messages are as before.

| Trap | Rule |
|---|---|
| A key's type depends on all its values | A level is narrowed only if its names together give the same type |
| `union_by_name`, CSV types and rejects depend on every file | Such sources are listed whole |
| `--expect` and `--expect-files` count every file | So are those of such runs |
| A repeat must pin what its run did, even one of an earlier release | The folders of that run's files stay |
| A file stores the key too, and may contradict its folder | That key rules nothing out |
| No folder passes | All are read. A rare case, in which the run still needs columns that do not change from day to day. |

One meaning has changed: a Parquet column is now as wide as in the folders that are read, and not as in all. `reckon reference` leaves out the same folders.

## The last cases in which the leader read

Up to 0.10.0 the leader read a share that two workers had failed at, and made the second readings for a repeat and for the commit. Those now go to the workers too.

A share goes to other workers until one answers it whole, or eight have failed. A worker that has failed is asked again only when no other is left, and the answer with the fewest faults stands.
So a broken file is named as before, and not hidden by a machine that lacks the mount. Asking every worker would have made one broken file cost 500 surveys. If all are silent, the submission waits as it does for absent workers.

The leader still reads what says which files there are: Iceberg's metadata, and the commit marks of Databricks. Those are listings, and it has to parse them itself, so a worker in between would only add a hop.
It also reads the footers of small files when a key of release 0.1.0 is repeated.
