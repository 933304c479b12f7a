# An independent check of 0.18.0

The tester (a model) had written none of the engine. It recorded what clients sent and got while nodes failed under load, and held that record against the promises
with a checker that shares no code with Reckon or its [fault harness](fault-harness.md). **In 11 records, with 124 faults and 780 published runs, Reckon broke no promise.**
Four of them, with 45 faults and 324 runs, are of 0.18.0. The one find was noise in a log, and is mended. The checker raised three false alarms, which are [explained below](#false-alarms).

**Two further records, on the release's own commit `353d787d`, both ended broken.** They ran in a folder and on MinIO after this page was written, and are not in its tables.
While all workers were dead, one pass of `prepare` exited with 1 instead of waiting, and a repeated submission twice got 409. The four records above are of earlier commits with that release's number.

The scripts were throwaway Python. They ran on six shared cores of a machine whose load reached 200, so the times say little.

## The method

Three coordinators and three workers of two slots ran as processes, with input and warehouse in a folder or on one MinIO. These clients worked at once, through the API and the commands:

- **Three books,** two of them in projects, billed the same ids with other amounts under the same SQL, keys, series and index. A night had about 20 or 45 files of Parquet, CSV and JSON.
  Most were prepared, by the API, the command or `--watch`. Then files were corrected at the same size and time, withdrawn or added, and sometimes the filter's variable changed.
  Nights raced, were submitted twice, cancelled, repeated and replaced. Half had a filter that has to wait.
- **Long runs** of four costly stages were cancelled, missed a deadline or failed a check, and ran again unchanged, with another variable or with a changed file. **Small runs** went on beside them.
- **An analyst** queried the published nights, made trials, and asked for what its role or project forbids. Another client made and revoked tokens.
- **Deliveries** went to PostgreSQL, to CSV in a folder or on S3, and to a small REST catalog around pyiceberg. They were killed as they wrote, raced, or lost their database or the answer to their commit.
- **Observers** polled each coordinator, and read the warehouse directly.

The faults were kills, pauses, drains, cut links, empty and old disks, the loss of all workers with and without the leader, of all nodes, and of the store.
One coordinator was destroyed, paused or cut off while a second restarted. Stored work was damaged and deleted. Nobody ran `coordinator recover`.

Expected rows came from DuckDB 1.5.1, over the bytes that the senders had written. The checker kept its own claims and numbers for each project.

## The promises

| Promise of the brief or the manual | What the record must show |
|---|---|
| Whole or not at all | A run's first sight in the warehouse has all its expected rows, and never changes. Only runs that end as published appear. |
| Equal to one machine, whatever is prepared, reused or resumed | Every published table has DuckDB's rows and types. A check that has rows publishes nothing. |
| Nothing changes or repeats | Numbers have no gap or repeat, and show only when published. No later answer of any coordinator takes back a state or a number. |
| A minority decides nothing | No request that begins and ends without a majority gets 200. |
| A night is billed once | Claimed ids are left out. A repeated key gets its run, or is refused if a file has changed. A cancelled run stays failed. |
| A fault costs only time | Every run ends, and fails only by its own cancellation, deadline or check. No node ends by itself, and scratch and staging are emptied. |
| An old or empty disk loses nothing confirmed | Every admitted run, token and revocation stands. |
| Two coordinators go on by themselves | They confirm a write with no command given. They stop if only the absent one has the last entries. |
| Projects do not meet, and an analyst cannot publish | Forbidden requests get 403, and a project's status has only its own. A query equals a state that its project had while it ran. |
| `deliver` acts once | After every attempt the target has all of the run or nothing of it, and after exit 0 all. A correction removes the old rows in the same step. |

## The records

| Seed | Commit | Warehouse | Faults | Published | Files prepared, reused | Tasks from checkpoints | Seconds until two coordinators went on | Deliveries, attempts interrupted |
|---|---|---|---|---|---|---|---|---|
| 6401 | `a1dc032c` | MinIO | 20 | 104 | 792, 1,025 | Not counted | 22, 44 | 62, 37 |
| 6402 | `a1dc032c` | Folder | 17 | 75 | 391, 604 | 69 | 37, 38 | 56, 33 |
| 6403 | `a1dc032c` | MinIO | 8 | 49 | 146, 253 | 39 | 65, 25, 43 | 39, 14 |
| 6404 | `c9f4b248` | Folder | 9 | 72 | 138, 389 | 40 | 23 | 58, 34 |
| 6405 | `44e20c57` | Folder | 5 | 35 | 167, 368 | 33 | 51 | 22, 14 |
| 6406 | `44e20c57` | MinIO | 10 | 51 | 224, 278 | 42 | 41, 61 | 41, 29 |
| 6407 | `e9f09f16` | MinIO | 10 | 70 | 275, 448 | 47 | 23 | 39, 21 |
| 6411 | `c0cad068`, 0.18.0 | Folder | 20 | 105 | 499, 525 | 59 | 34, 47, 57, 53 | 77, 39 |
| 6412 | `c0cad068`, 0.18.0 | MinIO | 13 | 143 | 704, 1,183 | 87 | 38, 38, 33 | 72, 49 |
| 6413 | `1138baeb`, 0.18.0 | Folder | 9 | 58 | 294, 466 | 60 | 25 | 33, 18 |
| 6414 | `1138baeb`, 0.18.0 | MinIO | 3 | 18 | 148, 232 | 24 | 48 | 14, 8 |

The four records of 0.18.0 have 22,025 requests, 653 commands and 1.4 million compared rows. They also show that the features were really used:

- In 101 nights that reused files, DuckDB gives other tables if a corrected file is read as it was before. In 73 it does so if a withdrawn one is kept. So stale work would have shown.
- Five long runs took tasks from checkpoints after all workers were lost, and ten when their key ran again. Each long night had SQL of its own, so it could reuse no earlier one.
- Twenty small runs began and ended a task on a worker whose two slots had long tasks.
- The coordinators' logs show a new era for each of the nine recoveries.

Reuse and checkpoints are counted by Reckon's own `reused_files` and timelines.

**The checker can fail.** It was given copies of a record with one of 37 planted faults each, such as a wrong cent, the rows of a stale file, half a night, a gap, a revoked token that works, or a doubled delivery.
The right promise caught all 37 in each of 6411, 6412 and 6413. In the short 6414 it caught 35. That record had no time without a majority, and the planted old answer was still valid, since its query had begun before the next publication.

Eleven directed races of `deliver` held in a folder and on MinIO at `a1dc032c`, and on MinIO at `1138baeb`. In them a night's commit reached the lake after its correction's or after its own repeat,
or a killed or paused delivery of CSV met another one in the same place.

## Finds

| Find | Cost | State |
|---|---|---|
| `deliver` to a lake printed the Iceberg library's log between its lines of progress | Noise | Mended by `f249730a` |

Two recoveries took 61 and 65 s, where the manual says a minute. In both, the absent coordinator was silent, and the clock includes the start of a starved JVM.
Without clients, two went on 32 and 34 s after that start if the third was silent, and 21 s if it refused connections.

## False alarms

| Seed | The checker said | The cause | What changed |
|---|---|---|---|
| 6403 | Two coordinators did not go on | One of those that had gone on was killed just as the absent one woke. The two that ran were of different eras, and such a pair stops by design. They went on once the third was back. | That fault no longer expects them to go on. All other checks still apply to it. |
| 6404 | Two answered, though only the paused leader should have had the last entries | The cut had healed, and the kernel most likely sent what the paused leader had queued. The new leader's log was past the last watermark, and nothing confirmed was lost. | The cut stays until the leader wakes. The two then stopped in all five later tries. |
| 6412 | A coordinator ended with 129, and the cluster was not whole for four minutes | The tester's shell ended while that node was paused, and the node got SIGHUP. A paused `sleep` ends in the same way. The other two went on without it. | Records run in the foreground. The same fault held in 6411 and 6414. |

## What was not covered

- More than three workers, several machines, a distributed or throttling store, full disks, and a loss of power that drops unsynced writes.
- Input on the workers' disks, Avro, Iceberg input, the served catalog, `--expect`, `extract`, `retire`, `void` and `coordinator recover`.
- Work that spills, uploads in parts, and checkpoints beside `random()` or the clock. Most nights had only four or five tasks.
- A real Iceberg catalog, or a lake on S3.
- A paused or cut-off store on 0.18.0 itself. Only the records of `a1dc032c` met those.
