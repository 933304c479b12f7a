# A night does not open the nights behind it

## The problem

Invoices are kept for years. In 0.8.0 the 600th night of a pipeline that reads earlier ones made 17 times the first night's requests. Admission read the manifest and
every footer of every run under `published/`, whatever the filter. Each admission and commit also compared the ledger with the whole warehouse, and
[the ledger's own work](billed-once.md) was 60 ms a night at 2,500 nights.

`bench/history.py` measures it: nights of 100,000 rows with an index of rising ids, of which 1,000 were billed in the week before. They are left out through `claimed`, or through
the last 30 days of `published/`. The aim was that the 2,500th night takes at most 1.1 times the time and the requests of the 100th.

## What was built

| Change | What it removes from a night |
|---|---|
| A worker notes each file's columns, rows and bounds as it writes the file. The manifest keeps them by file, and the ledger by table. | Every footer that the leader read. The scan compares the footer with the manifest's checksum instead. |
| A source is pinned in two steps. Binding needs only columns, which the newest table with each list of columns gives. After the filters are pushed down, the ledger's bounds choose the runs. | The manifests of the runs that the filter rules out |
| A plan records the ids of the runs that it reads, and one hash of those that it was shown. | A list of all runs in each log entry |
| [Claims are looked up](sorted-claims.md), and the workers find their files. | Every request of the leader for claims |
| With more than 64 runs, the comparison before an admission reads only the logbook's tail and the places that the ledger does not know. The periodic audit looks at everything. | A listing of the warehouse, and a request for each run |
| Answers that take a pass over all runs are kept until a run is committed. | Their repeats |
| A snapshot packs ended runs in sheaves of 64, and packs again only those that changed. | Nearly all of a snapshot's encoding. It still writes every byte, 670 KB at 2,450 nights before the change. |

The bounds are those of tables, not of files, because every coordinator holds them for ever. A night at full size has thousands of files.

## Figures

Two clusters of two workers with two slots ran their nights in turn on 8 reserved cores of an otherwise busy machine. Each time is the median and range of 15 nights,
after 25 or 30 for warming up. The young cluster had 76 to 135 nights, and the old one 2,476 to 2,575. Every night's counts were checked.

| Store, and way to leave out | Young, s | Old, s | Ratio | Requests, young and old |
|---|---|---|---|---|
| Folder, `claimed` (`e517d86d`) | 0.405 (0.362 to 0.468) | 0.485 (0.454 to 0.526) | 1.20 | |
| Folder, `published/` (with sheaves) | 0.684 (0.622 to 0.745) | 0.798 (0.746 to 0.898) | 1.17 | |
| MinIO, `claimed` (with sheaves) | 0.363 (0.347 to 0.478) | 0.469 (0.437 to 0.521) | 1.29 | 48 and 48 |
| MinIO, `published/` (`341f14e4`) | not timed | not timed | | 129 and 129, of 8 nights |

**So the requests no longer grow, and the time misses its aim:** the 2,500 nights add 80 to 110 ms. A night that meets the periodic audit or the workers' checks makes more requests; the worst seen had 1,393.
Two later changes, which keep what a path shows and parse the claims' lines by pages, were worth about 10 ms in profiles, and were not timed.

With the long history a killed follower voted again after 3.3 to 4.0 s (2.8 to 3.7 s with the short one), and a new leader answered after 0.6 to 0.7 s. `status` took 51 to 63 ms, against 10 to 18.

## Options that lost

None of these was built.

- **Cache footers and manifests on the leader.** A failover or a restart would pay for the whole history again, and just when a night is late.
- **Keep the bounds only in manifests.** Ruling a run out would then take a request, so the requests would still grow.
- **Hide the pruned runs from the plan altogether.** A run that is made again must see what the first attempt saw. Showing it only the runs that the first had opened would have dropped the other runs' claims.
- **Drop the quick comparison's limit of 64 runs.** A short history would lose the check before each admission, which costs it nothing. Above the limit a run that was copied in by hand
  is noticed by the next audit or leader. The price is a second path, which the simulator's short histories never take.

## Wrong guesses

- We expected the ledger's passes to be the largest part. In a profile at 2,500 nights, on a loaded machine, they were about 25 ms a night together. Packing and unpacking the plan, which has a line for each
  run's claims, was about 30 ms, and the workers spent 10 ms more on those lines.
- Copying the ledger's maps whole instead of replaying its records was faster, and silently lost the trials, which are derived from the records.
- The largest item on the leader was not history at all: `columns = {...}` in a reader starts a DuckDB to parse the types, which took 35 ms a night.

## Carrying answers from night to night

A second profile at 2,500 nights found about 110 ms of CPU that grew with history. Milliseconds on the leader, on a loaded machine:

| Change | Before | After |
|---|---|---|
| A copy of the ledger shares all but its latest runs with the original | 10 | 2 |
| A commit adds its run to the indexes, their hashes and the answers to earlier questions. A replacement, an amendment or a change to an older run still works them all out anew, and a test holds the two ways against each other. | about 30 | 3 |
| Pages of claims' lines are kept, packed, from night to night | 18 | 3 |
| Those pages are smaller, and a decision with a plan is not deflated again | 7 for the decision | not seen apart |
| A filter is put to the joint outline of 64 runs, and only then to theirs | 17 | not profiled; the ratio fell from 1.14 to 1.05 |

The method was as above, with 15 or 21 nights in turn. Both histories were written by 0.10.0. The young cluster had 89 to 177 nights, and the old one 2,473 to 2,636.

| Store, and way to leave out | Young, s | Old, s | Ratio | Requests |
|---|---|---|---|---|
| Folder, `claimed` (`f1af11e5`) | 0.368 (0.314 to 0.445) | 0.395 (0.374 to 0.489) | 1.07 | |
| Folder, `published/` (`8ba501a5`) | 0.443 (0.408 to 0.500) | 0.466 (0.432 to 0.548) | 1.05 | |
| MinIO, `published/` (`d0de637c`) | 0.755 (0.705 to 0.844) | 0.816 (0.771 to 0.906) | 1.08 | 190 and 187 |
| MinIO, `claimed` (`f1af11e5`) | 0.436 (0.400 to 0.473) | 0.487 (0.421 to 0.521) | **1.12** | 50 and 50 |
| The same (`8ba501a5`) | 0.338 (0.310 to 0.436) | 0.393 (0.356 to 0.451) | **1.16** | 50 and 47 |

The builds were those commits before their last rebase. Three cases meet the aim, and **`claimed` on MinIO misses it,** the more since the young night has become quicker.
By the leader's log, its 55 ms are about 6 of binding, 6 of encoding, 8 of the ledger, 15 from the start to the last task, and 12 of the commit, whose requests MinIO answers more slowly when it holds more.
A killed follower voted again after 3.9 s (3.6 with the short history), and a new leader answered after 0.9 s.

## Whose time it is on MinIO

We grew both histories again with 0.11.0, and took MinIO's own trace of each request beside the leader's log and profiles. On reserved cores of a loaded machine, with 25 or 31 nights in turn:

| Build | Last nights | Young, s | Old, s | Ratio |
|---|---|---|---|---|
| `98baf1fc`, traced | 150 and 2,540 | 0.285 (0.236 to 0.314) | 0.315 (0.287 to 0.400) | 1.11 |
| `98baf1fc` | 116 and 2,601 | 0.262 (0.235 to 0.333) | 0.302 (0.257 to 0.335) | 1.15 |
| With the change below | 116 and 2,662 | 0.258 (0.228 to 0.300) | 0.301 (0.261 to 0.338) | **1.17** |

**The aim is still missed,** with 47 requests at either age. The last row's 43 ms, by the medians of the log:

| Part | Young, ms | Old, ms | Cause |
|---|---|---|---|
| Binding and planning | 77 | 74 | |
| Encoding the plan, and the ledger's round | 9 | 19 | Ours: the plan has 89 KB of claims' lines |
| From the start to the last task | 99 | 109 | Probably the same, packed again, sent and unpacked |
| Looking for the files | 7 | 10 | The store's: it writes into `.reckon` and lists more slowly |
| The commit, and its entry in the logbook | 15 | 22 | The store's: one listing |
| The manifest, and the entry for its numbers | 25 | 33 | The store's: one listing |

**So 18 ms are the store's, and 20 ours.** Before each entry the leader lists the next name, to see that it is free. MinIO reads the whole folder for that, which has four objects for each night.
Without Reckon, that listing took 1.6 ms with 604 names and 8.2 ms with 10,164, whatever its limit or delimiter. Reads took the same at both ages.

| Option | Outcome |
|---|---|
| The deflater looks for no repeats in stretches that are packed already | Kept. Encoding fell from about 9 ms to 4, and the form stays the same. The ratio is too noisy to show it. |
| Ask for the next name by `HEAD`, in 0.6 ms | Not built. A gateway that dies in that request leaves the name locked for a minute or two, which a night would pay to save 12 ms. |
| List the run's files without `start-after` | That listing took 6 ms for 1 in the trace, and we blamed its marker. Alone it is as fast at either age, so it only waits beside other requests. |

## The leader and data files

Workers now read the footers for a repeated key of 0.1.0. We went through every place that opens a file of input or of a table. The leader reads Iceberg's metadata and manifests, but no data or delete file.
One exception is left: for `diff` and the catalog it reads the footers of runs of 0.9.0 and earlier, whose manifests have no columns.

## What is left

1. **The plan still has a line for each run's claims,** which is half of that miss. Each 64 lines could be written once to the warehouse under their hash. We did not: it saves some 20 ms a night, and adds a stored thing
   whose loss would stop billing. Bounds of the probing key would prune the pages on the leader without that, but only where the key is a plain column.
2. A few passes that only copy or compare references still grow, by about 5 ms in all.
3. `status` lists up to 1,000 runs, in 50 ms, and a new leader lists the warehouse's names once.
4. Runs of 0.9.0 and earlier have no bounds, so no filter rules them out. The workers' first check of such a run could record them.
5. A night through `published/` now makes 190 requests where it made 129, at either age. We have not found out why.
6. The other half needs a new layout of the warehouse, with a folder for each thousand entries of the logbook.
