# An independent check of 0.17.0

The tester (a model) had written none of the engine. It listed the promises of the new features, tried to break each as a user, and extended
[the fault harness](fault-harness.md). **It found no wrong row from stored work, no second bill, no repeated number, no lost confirmation and no hang.**
It found six lesser faults, of which one billed rows that the user meant to leave out. All counts are measured, on eight shared cores of a machine whose load reached 260, so the times say little.

## The promises, and how each was tried

These were throwaway scripts on local clusters of processes, at `5b431142` unless another commit is named. Expected rows came from DuckDB 1.5.1 or from Python.

| Promise | What was tried | Where | Count |
|---|---|---|---|
| Stored work changes no result and no error | Random stories over Parquet, CSV, gzip, JSON and Avro. Files were added, rewritten at the same size and time, swapped, renamed, withdrawn, copied and given bad values. Filters, macros, variables, zones, `--exclude` and `--expect` changed, and the shelf was damaged. Each step ran with and without reuse. | Folder, MinIO | 184 steps: 126 reused files, and 30 ended with the same error both ways |
| The same, where SQL leaves a choice or input is odd | Float sums, `LIMIT`, `first` and samples over 2.3 million rows; nested types; totals and broken lines in CSV; rejects; files of several pieces; moved links | Folder | 70 cases, each fresh, prepared and again |
| The same, for a filter that has to wait (`71c41382`) | Eight shapes of dedup and window, and nine kinds of key with NULL, NaN and `-0.0`. On MinIO, workers and the leader were killed and paused. | Folder, MinIO | 145 steps, 132 with stored rows, 17 faults |
| A resumed run reuses only what is unchanged | A run failed its check, one thing changed, and the key ran again. Choices and the clock had to be drawn anew, and `claimed` to be read anew. | Folder | 16 changes, 7 choices, 1 history |
| Nothing that was confirmed is lost | Clients made tokens, projects, series, runs and cancellations while the leader was lost and a second coordinator restarted | Folder | 396 confirmations. Five recoveries went on alone, and one with an old disk stopped until the third member returned. |
| Projects do not meet, and an analyst cannot publish | Keys, run ids, paths, links, mounts, series, indexes, the catalog, `retire`, `deliver` and `recover` | Folder | About 110 requests |
| `deliver` acts once | Killed clients, a crashed PostgreSQL, races, chains of corrections, hostile texts and extreme values | PostgreSQL, folder | About 50 commands |
| JSON and Avro are exact, or refused | Random spellings, escapes and encodings; files with differing schemas; damage at a piece's edge | Folder | 80,000 and 46,000 records, and 33 odd files |
| `query`, named checks and `--exclude` do as the manual says | Orders, clashing names and globs | Folder | 13, 19 and 18 forms |

## Finds

| Find | Cost | State |
|---|---|---|
| `--exclude '*/depot=7'`, a glob that matches folders, left nothing out and said nothing | The depot was billed | Mended by `553d74df` |
| A night with `--exclude` could not be adopted from its input | No way on, also after lost claims | Mended by `553d74df` |
| With input on the workers' disks, the ledger's refusal of a queued run was tried sixteen times | A second replacement of a night held its index's turn for over 20 s | Mended by `1755c4ff`. The harness's check of the logs now notices it. |
| `reference --last acme/INV=2` was passed over | The reference numbered from 1 | Mended |
| A series `acme/INV` that was computed outside the project failed with "moved from 0 to 4" | A message without a way on | Mended |
| A filter that has to wait is not prepared if the dedup reads a view of the files | Time | Mended |

The owners of the code mended all but the third.

Two mismatches were the oracle's. DuckDB 1.5.1 returned no row for `z = 0` over a Parquet column of `-0.0`, NaN and NULL, where Reckon returned those with `-0.0`.

## The harness

CI's seed has its input on the workers' own disks, so it prepared nothing.

| Question | Choice | Why |
|---|---|---|
| Another seed for CI, or more clients? | More clients, with random numbers of their own | The seed keeps its nights and its faults. |
| How is a crossed border seen? | Two projects play books with the same SQL, keys, series, index and shipments as the clients outside | The existing checks then report a needless refusal, an unbilled shipment or a gap. |
| How is stale work seen? | Each delivery is prepared first, and books correct files at the same size and time | Prices are checked against the delivery. |
| How does CI stay short? | The projects stop in the middle of a book. Checkpoints begin with the seventh night, and unattended recovery with the ninth. | CI has six nights, and a directed test of each. |

One check changed: a series that was started at 0 may be shown at 0. A planted fault shows that it is still caught at any other number.

| Seed | Commit | Warehouse | Nights | Published, of those in projects | Files prepared, reused | Tasks from checkpoints | Objects spoilt | The two coordinators | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `9e8952b4` | MinIO | 6 | 25, 3 | 45, 30 | 0 | 98 | | 0 |
| 17013 | Before `9e8952b4` | Folder | 12 | 80, 34 | 163, 845 | 2 | 522 | One had an old disk | 0 |
| 17025 | `597361f3` | MinIO | 10 | 63, 24 | 230, 1,213 | 4 | 426 | Went on alone | 0 |
| 17029 | `0a72db1d` | Folder | 10 | 52, 18 | 120, 78 | 1 | 705 | Went on alone | 0 |
| 17037 | `da315b2c` | MinIO, behind faulty gateways | 10 | 39, 10 | 61, 946 | 0 | 305 | Went on alone | 0 |

Seed 1 took 237 s with costly nights and the repeated refusals, and 176 s without them. The earlier harness was not timed beside it.

## Wrong guesses, and what was not tried

- The first 170 steps for a filter that has to wait hardly reached it, since they read a view. Only the count of reused files showed that, and so the sixth find.
- In the later steps no run fetched under four fifths of the stored bytes, so they may never have passed over a pile.
- The resumed runs had just under 2 s of work, near the least that is stored. The unchanged one reused all files, but some changed ones may have had nothing to reuse.
- Random faults meet few checkpoints: at most four tasks a cluster.
- Not tried: `prepare --watch`, `extract`, delivery to a lake or to S3, `void` of a project's committed run, and more than four workers.
