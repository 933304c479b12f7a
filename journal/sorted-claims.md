# Claims are sorted, and a join with them is a lookup

## The problem

[An index](index-execution.md) compared tonight's keys with all earlier ones, and an anti join on `claimed` cost 280 ns for each old key. So a night's cost grew with every night behind it.
With rising ids nearly all old keys are below tonight's, and need not be read at all.

## The design

Workers write claims in the order of the key, in blocks of 4,096. The least and greatest keys are kept for each run in the ledger, for each file in the folder's list, and for each block in the footer.

The rule `look-up-claims` turns a join with claims into a `Lookup`, for a user's join and for the index's own check alike. A task takes as many rows as fit in its memory, sorts their keys, and scans the claims
with a filter that asks by binary search whether two ends enclose one of them. The same filter prunes runs, files and blocks, and the scan is the ordinary one, with its checksums.
Large inputs are first routed into ranges of the key, so that no two tasks read the same blocks.

The leader opens nothing. The plan has a line for each run, and the workers read the lists of those runs that their keys meet.

A lookup moves whole rows into ranges. With rising ids that is wasted on all rows beyond the greatest claim, which the ledger knows. If the estimate says that at most a quarter lie below it, only those rows' keys
move, and the keys that are found come back as the small side of an ordinary join. On the many-night settlement of 40 million events, the plan had 591 tasks before that change and 455 after it.

Claims of 0.9.0 have no order. Every task of a lookup would read them all, so the rule leaves the join alone while they are a large share.

## Options that lost

None of these was built.

- **Push a Bloom filter of tonight's keys into the scan of the join.** It needs no new operator, but it rules out rows and no blocks, so every old key is still read.
- **Push tonight's least and greatest key into the scan.** One late key makes the range cover everything since. The sorted keys open one block for it.
- **Shard by a hash of the key.** That destroys the order which makes rising ids cheap.
- **Merge old nights into larger files.** It would save requests for scattered keys, but claims must stay apart by run to be released or forgotten.

## Figures

On MinIO, a night of 100,000 rising ids, with 1,000 from the week before, made 25 GET requests of 48 in all. That was the same with 90 nights behind it as with 2,490,
and it includes the anti join and the index's check. [The times](long-history.md#figures) grew by a fifth to three tenths, for other reasons than reading claims.

`bench/many_nights.py` ran the many-night settlement and the main job in turn, on nights of 40 million events with four workers of two slots. The first 58 nights had only a million events each, to save time.
The machine's load was 80 to 110 on 32 cores, so only the pairs mean anything.

| Night | Many nights, s | Main job, s | Ratio | Ratio of task seconds |
|---|---|---|---|---|
| 59, the clusters' first run | 10.97 | 7.66 | 1.43 | 1.35 |
| 60 | 6.27 | 5.52 | 1.14 | 0.97 |
| 61 | 5.59 | 3.32 | 1.68 | 1.75 |
| 62 | 10.10 | 7.12 | 1.42 | 1.18 |
| 63 | 12.17 | 6.71 | 1.81 | 1.84 |

The median of 1.43 misses the aim of 1.25. The 64th night, of 4 million events, had the same seven tables as the reference run.

## Wrong guesses

- `NOT IN` seemed to work, and gave the right answer, but was still a join: its condition arrived as `TRUE AND TRUE`, which the rule did not take for plain. The test found it because it deletes old claims that no form may read.

## Where the many-night settlement lost its time

It was not in the lookups. The plan as it ran showed four other causes:

| Cause | Mend |
|---|---|
| A filter above a union was guessed, at 191,000 rows for 1.6 million, and every second run was planned again | It is judged in each branch. |
| A stage that is already partitioned by the key sends its first task's rows to one partition. That was taken for a hot key, and the run was planned again. | Behind an exchange, the heaviest partition is held against the expected total. |
| Each check opened a DuckDB for a limit and two aggregates over no rows, at the run's end. One such stage took 779 ms of work, and takes 87. | An empty input opens none. |
| Three indexes added 250 ms to binding | [They add 60.](fixed-cost.md) |

Trials of both jobs on one night of 40 million events, in turn on one cluster, on 8 reserved cores of a loaded machine. The 60 nights behind it had only 300,000 events each, and the output was not compared.

| Pair | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Main job, s | 2.59 | 2.31 | 2.24 | 2.06 | 2.06 |
| Many nights, s | 3.26 | 3.00 | 2.81 | 2.71 | 2.63 |
| Ratio | 1.26 | 1.30 | 1.26 | 1.31 | 1.28 |

The median of **1.28 still misses 1.25.** Of the last pair's 0.58 s, 0.17 are admission and 0.31 are 2.5 more task seconds on eight slots, for routing, sorting and writing 1.8 million claims and for the lookups.

## Meeting the aim

Those pairs were trials on a loaded machine, and nobody had compared their output. On 8 cores of a quiet one we published nights 61 to 66, of 40 million events with seed 73019, and compared all seven tables of each run with the reference.
Of the 60 nights behind them, the last three had that size and the others 300,000 events. Each job had its own cluster of four workers with two slots, and they took turns. Two builds did so in turn, three times each.
All 72 runs were right. The table has the median and range of the 15 pairs after the clusters' first runs, from submission to publication.

| | Many nights, s | Main job, s | Ratio of a pair | Tasks |
|---|---|---|---|---|
| `767ad66a` | 1.82 (1.64 to 2.05) | 1.33 (1.25 to 1.60) | 1.33 (1.24 to 1.45) | 421 |
| With the two changes below (`5f7b5117`, before a rebase) | 1.65 (1.51 to 1.89) | 1.39 (1.30 to 1.66) | **1.17** (1.09 to 1.25) | 325 |

The main job has as many tasks in both, so its 4% are probably noise. Against its faster median the ratio is 1.24.

- **A filter on a shared union skips the branches that contradict it.** The pipeline unites three kinds of event, and takes them apart again after a join. Every kind was planned through the steps of all three. Deliveries were thus in three parts, of which two were empty,
  so they no longer lay by shipment and 24 MB moved again. The estimates were shared out wrongly, and the leader planned each run a second time. `SkippedBranches` follows a column down to a filter or a constant, and the plan went from 37 stages to 24.
  By itself it showed no gain in five pairs on the loaded machine.
- **A lookup is spread by the claims that it reads.** Its ranges went by its own keys, so one task read a night's 1.6 million claims for 56,000 late keys, for 84 ms in which the other slots waited. It has five tasks now. That a late key costs 32 claims is a guess from this job. This change was not timed apart.

Pushing the join through the union in the rewriter was the other way to part the branches. We did not build it: it copies each step between the union and its readers, and would need a price.

Most of what remains is admission, where the longer pipeline and its three indexes take 60 ms more to bind and 90 ms more to plan. The planner's profile is flat.

## Small reads on MinIO

GET requests of a trial with 99,000 new keys, and 2,561 nights behind it. Each night's claims are one small file.

| Late keys | From the last nights | GETs |
|---|---|---|
| 0 | | 6 |
| 1,000 | 7 | 22 |
| 60 | 60 | 80 |
| 1,000 | 60 | 126 |
| 10,000 | 60 | 128 |
| 1,000 | 2,400 | 1,664, in a run of 2.2 s |

So a night that is met costs two requests, its list and its file, however many keys meet it.

## What is left

- Random keys and UUIDs meet every block, so they read all claims, as before. A date as the key's first column avoids that.
- The many-night settlement has 11 waits between stages where the main job has 8. Its index's check looks up keys that the anti join has just found unclaimed. The planner could prove that, and keep only the check for repeats within the night.
- Branches are skipped only by `=` and `IN` on texts and integers, and not once they have been united on the same tasks.
- The many-night settlement has not been timed with 60 nights of full size behind it.
- Small reads were counted only for nights of 100,000 rows. A full night with keys that are months late may make millions, and old nights may then need a cache.
