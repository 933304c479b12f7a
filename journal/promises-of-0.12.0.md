# The promises of 0.12.0, checked from outside

Someone who wrote none of the code listed the promises, recorded what clients sent and got while nodes failed under load, and held that record against each.
**On the final code, c2c852d3, 58 faults and 843 published runs gave no wrong row, no lost run, and no repeated or skipped number.** Four lesser statements did not hold (findings 5 to 8).

**On an earlier build the same check found a wrong answer:** a queued run billed a stale copy of its input. That and two kinds of needless failure were mended before the final code.

| Build | Clusters | Faults | Published | Findings |
|---|---|---|---|---|
| 767ad66a | 7, of which one broke off when its store vanished | 49 | 436 | 1, 3 |
| 56875761 | 2 | 12 | 102 | 2, by a script of its own |
| 930e1f12 | 8 | 88 | 946 | 3, 4, 8 |
| **c2c852d3** | 6 | 58 | 843 | 5 to 8 |

## Method

Recorder and checker began as [those for 0.11.0](promises-of-0.11.0.md), and share no code with Reckon. So the load has nights with unique indexes, trials, priorities, replacements, cancellations,
retirements, tokens and two readers of the catalog, and the checker replays the nights' serial order in DuckDB. Two clusters shared eight cores with other work, and the machine's load was 60 to 230
on 32 cores. No time here is a measurement.

We made our own list of promises first. The earlier checker excused every failure in a cluster that had had a recovery, counted dead nodes as a minority that says nothing, and never compared `output` with the warehouse.
Now only a run that was open at a recovery is excused. This load was added:

| Aim | Load or fault |
|---|---|
| Late copies | Each machine has its own disk, and one or two are dead or paused at admission. None, some or all of their copies differ in 24 values, with equal size and time, and 17 were cut short. They return, and then holders go, at times with the leader. |
| Storms | Whoever runs one long task is killed until it has had 30 attempts. Idle workers are killed too, or, to imitate a deadly task, are spared. |
| Aged runs | One low run, or a chain of two, is passed five times. A normal run that never ends has the turn, and a high one arrives. |
| Broadcasts | Nine workers on seven machines, with the grid forced. One to three freeze as a join with 136,000 rows on its small side starts. |
| Short pages | A dedup of 13 columns with NULLs and extreme values, after a filter that keeps one id in 400 or 2,000. |
| `output` | It is asked of runs in every state, also by the command and with every byte verified. A published file is deleted, shortened or given a flipped bit, and then restored. |
| Waiting | Deadlines of 3 to 12 s, and a store that is dead for 215 s. |

These are the clusters of the final code. Their records have 41,201 events, 381 cancelled runs and 34 retirements.

| Seed | Warehouse | Faults | Count | Published | Findings |
|---|---|---|---|---|---|
| 51 | Folder | Mixed | 19 | 306 | |
| 52 | MinIO | The long outage, and late copies | 2 | 33 | 7 |
| 53 | Folder | Both storms, and late copies | 4 | 63 | |
| 54 | MinIO | Mixed, also of the store | 15 | 167 | 5, 8 |
| 55 | Folder | Of workers, in the grid | 14 | 181 | |
| 56 | Folder | Recoveries and cuts, on five coordinators | 4 | 93 | 6 |

There were 13 kills (2 of every node, 2 of the store), 12 rounds of late copies, 11 cuts, 9 freezes of possible relays, 4 drains, 3 old or empty disks, 2 pauses, 2 recoveries, and 2 storms with 55 kills between them.

## The promises, on c2c852d3

| Promise | Stated in | Held against | Broken |
|---|---|---|---|
| A run is visible only after its commit, whole, and never changes | Promises 1 | 795 first sights in the warehouse, and the bytes of 767 again at the end | 0 |
| Rows and types equal one machine's | Promises 2 | 397 nights with 4.5 million lines, 66 reports, and 89 runs of the dedup and join | 0 |
| `random()` has one value in all tables | Promises 2 | The 66 reports | 0 |
| Numbers have no gap, never repeat or change, and show only once published | Promises 3 | 108,479 numbers, 151,020 answers about runs, and the series in 7,027 statuses | 0 |
| An outcome stands, and nothing published is lost, also after `recover` | Promises 3, 5 and 7 | 1,589 runs. Eight that were open went with the coordinators' disks, as the manual allows. | 0 |
| A minority decides and tells nothing | Promises 4 and 7 | 768 requests to coordinators without a majority, of which 589 got a 503 during the fault | 0 |
| Until `recover` the answer is 503, and status has no runs | Promises, API | 654 answers during recoveries, of which 215 were a 503 that named it and none a 422; 7 statuses | 0 |
| A key is published once, a ticket finds its run, and `run` exits truly | Promises 5, commands | 1,383 tickets, 33 changed repeats, and 73 commands | 0 |
| No id is billed twice, and a refusal counts its keys rightly | Billing once | 397 nights, 81 replacements, 92 refusals and 12 lists of an index | 0 |
| No fault fails a run, and every run ends | Promises 6 | The reason of each of 519 failed runs | 0 |
| A late copy that differs is never used, and fails no run | Input | 42 runs, 6 of them on CSV. We saw 15 attempts pass over a copy, and late machines finish 18 scans of reports. | 0 |
| Dying workers hold a run, and a deadly task fails it | Recovery | One run was published after 30 attempts. The other failed after 24, and its key then ran again. | 0 |
| A store that cannot be reached holds a run | Recovery | 5 runs were published after the outage. 24 new submissions were refused, as the manual says. | 0 |
| Nothing commits after its deadline, or fails for it sooner | Ledger | 24 runs, of which 9 missed it; we allowed a commit 2 s | 0 |
| Scratch and staging are emptied | Promises 6 | 6 clusters, watched for over two minutes if anything was left | **Not yet in 1** (finding 8) |
| `output` names exactly a published run's files, and refuses damage | Commands, ledger | 2,341 lists, 1,239 refusals, and 66 harmed and restored files | **2 refusals** (finding 7) |
| A snapshot has whole runs as they stood during the request, and never goes back | Iceberg | 3,483 loaded tables, and 11,332 reads of a night's rows | 0 |
| A pinned namespace's tables agree, and only `retire` takes a reader's files | Iceberg | 1,133 pinned reads, and 61 errors of a missing file, table or snapshot | 0 |
| `published/` shows the runs that stand | Commands | 125 roll-ups | 0 |
| A trial counts from 0, uses no number or claim, and marks its files; a diff is exact | Team | 112 trials and 107 diffs | 0 |
| The higher run goes first, and then the earlier | Team | 99 and 96 pairs of open runs | 0 |
| An aged run takes a turn only for a higher one behind it, and goes before that | Team | 35 rounds, 21 of them with a chain | 0 |
| A token works until it is revoked and never after, within its role | Team | 3,627 uses before, 3,816 after, and 1,211 beyond the role | **1 use before** (finding 5) |
| `recover` revokes every token | Team | 2 recoveries | **1** (finding 6) |
| A run's record names its submitter | Team | 214 records | 0 |
| A drained worker exits with 0 in 25 s | Recovery | 4 workers, of which the slowest was seen gone after 25.4 s | 0 |

## Findings

1. **A queued run billed a stale copy.** A run with input on the workers was planned again at its turn, after a machine that had missed its admission had returned. The second plan pinned that machine's copies without a voucher.
   Two nights were published with wrong amounts, and three failed with "The copies of F differ". A script repeats it with one pause: a sum of 24,000,072 where the pinned input gives 23,999,976, whether the stale copies have the same time or an older one.
   56875761 mends it, and 3dfe5635 the case of a copy that is cut short. We did not establish whether earlier releases have it.
2. **A queued run failed for an absent holder after a change of leader,** within 45 s and without a deadline. The new leader had never met that machine, so it did not count it as away. cbbd4c69 mends it.
   On 930e1f12 four such runs waited for their holder and published the right sums, beside stale copies that were as old, older, newer or small.
3. **A dead store failed running runs after one to three minutes,** and `output` answered 422. We met this by chance, when our MinIO process vanished for a reason that we never found. On purpose, it failed four runs on 930e1f12.
   6b27baf2 [mends it](waiting.md#a-store-that-cannot-be-reached).
4. A high run that must itself be planned again takes the turn only once it is planned. A normal one committed about a second after its admission. The manual now says so.
5. **A leader that woke from a pause answered 401 to a valid token,** which had been made under its successor. `holderOf` confirms a token that it finds with a majority, but takes its own copy's word for one that it lacks.
   The next request to that coordinator passed. This can refuse a sound client, and never admits a revoked one. It is a known issue, since the plain cure would let every stranger's request cost an entry of the log.
6. A `recover` that had nothing to mend left a token valid, though the manual said that it revokes all. Three of five disks were old, and all had caught up by themselves. The code revokes only if it learns of a run or gives the ledger a new id.
7. While the store is dead, the command `output` exits with 1 for a sound run, after 17 s and with the true cause. The manual gave that code only for a run that is absent or damaged.
8. **Waste on MinIO can stay for minutes.** In two clusters, three files of claims that no manifest names were still there about three minutes after publication. With a long history, `Housekeeping` looks through only the 32 latest runs
   in each round, which probably explains it. We did not see these files go. On 56875761 we also met the known issue that a run which is lost with the ledger leaves its files on S3.

## Does the checker see anything?

It found findings 1 and 3 to 8 in records of random load. We also changed sound records in 32 ways, one at a time, and named beforehand the rule that each must break. All 32 did. Sixteen are those of the earlier check.
The others are a stale copy billed, a run failed by a late copy, by a storm or by lost workers, a storm's wrong sum, a join's row twice, a high run that waits, an `output` that lacks a file, comes early, forgets a run or
passes damage, a late commit, a 422 in a recovery, a token that outlives one, a file in scratch, and a drain that exits with 1.

The checker was loosened after it had seen records, each time to what the manual allows: the known issue of finding 8, submissions that are refused in a long outage, a storm's run that our next fault lost with all three coordinators' disks,
and finding 4. The four doctored cases nearest to these rules were caught again afterwards.

One wrong guess: tracing `Narrowed.of` with JFR, to see whether the load reaches it, failed tasks with a `NoSuchFieldError`. The same run passed without the tracing, and the error's stack showed that the dedup does get there.

## A second reading of one fault test

a62b95be changes when `theLeaderIsKilledNearTheEnd` strikes: at 95% as before, or else at the last task. It is as strict as before. The old moment still counts, and the new one needs as many attempts at the trap as the run has tasks,
and no task still waiting. The workload, the fault and the assertions are unchanged: the run must be running when its workers are paused, and that very run must be published.
Copies of tasks also count as attempts, so the moment can come earlier within the last wave, but not before it. We read this, and did not run it.

## Not covered

- Power loss, full or hung disks, `void`, a restored warehouse, `coordinator replace`, upgrades, and a committed run that is made again beside late copies.
- `index adopt` and `forget`, `--allow-duplicates`, `--expect`, a full queue, the hour's limit of a wait, and that a drain redoes nothing.
- Spark, tags, changing columns, `iceberg_scan`, input on S3, TLS and many machines.
- The API's 503 for `output` in an outage, since our requests gave up after 4 s.
- Whether a broadcast's block was really lost with a relay. Tracing showed that trees were mended on an early build, and the rows were right, but a client cannot see by which way they came.
- On the final code, the grid, storms and recoveries ran only in a folder. They ran on MinIO on 930e1f12.
- Narrow moments. Only 45 published runs report redone work, a figure that a change of leader lowers. The seeds fix the faults, but not the clients' choices or the timing.

## What 0.10.0 to 0.12.0 promise beyond 0.9.0

After the check above, a model that did not write the code listed these from the manual and the changelog, without testing them.

### Added

| Id | Promise | Stated in |
|---|---|---|
| L1 | A trial runs the checks and indexes, counts every series from 0, and uses no key, number, claim or turn. | Team |
| L2 | A trial's folder, file names and footers say that its numbers are not real. The latest 32 trials are kept for a day. | Team |
| L3 | `diff` finds every row that differs, leaving out only drawn or ignored columns, and exits with 1 if any does. A changed type is compared as text. | Team, commands |
| L4 | `show` gives a run's SQL, variables, submitter, release, files, earlier runs, rows and numbers, also after `retire` and `recover`, or says what was not recorded. | Team |
| L5 | A token does only what its role allows. Only an operator publishes with an override, and a submitter cancels only its own runs. | Team |
| L6 | A revocation holds from the next request, the name is never used again, and only hashes are kept. A `recover` that adds a run or founds the ledger revokes all named tokens. | Team |
| L7 | Runs go side by side unless their series can meet, they share an index, or one reads what the other writes. Otherwise the higher goes first, and then the earlier. | Team |
| L8 | A run that loses its turn starts over with its pinned input and the new history. The oldest waiting run ranks as high once it has been passed five times. | Team |
| L9 | Lower runs do not fill a higher one's queue. A full queue is a 503, and `run` waits for room. | Team, API |
| L10 | Any coordinator answers any call. `/healthz` needs no token, and is 200 only if that coordinator votes and knows a leader. | API |
| L11 | A POST refuses any option in its address but `wait` and `ticket`. A ledger that needs `recover`, or an absent store, gives 503. | API, changelog |
| L12 | The manual's `settle` function is safe to retry after any error. | API |
| L13 | `output --verify` checks every byte, and refuses a trial. Workers check each new run and its claims, and again every 30 days, even on a busy cluster. | Ledger, changelog |
| L14 | A run reports every check that finds rows, also after another error in the data. | Pipelines |
| L15 | A mount is read only under the nodes' roots, and an unused one is refused. | Input |
| L16 | Folders, published runs and blocks of claims are skipped only if a filter or join rules them out. | Input, pipelines, billing once |
| L17 | A late machine's copy of the input is used only if its checksums equal a pinned copy's. A queued run waits for a machine that has its input. | Input, changelog |
| L18 | Revising a running plan, spare copies and a broadcast that loses a worker never change a result. | Planning, recovery |
| L19 | An unreachable store and workers that keep dying hold a run. A task that itself ends its workers fails it. | Recovery |
| L20 | A worker that is lost with the leader does not make all producers run again, unless its witness is lost too. | Recovery |
| L21 | Groups and partitions that do not fit are sorted on disk, apart from four listed kinds. A window that runs on one worker cannot end its process. | Pipelines, changelog |
| L22 | Ledgers and warehouses of all earlier releases open. 0.9.0 cannot open them afterwards. | Changelog |

### Weakened

The ids are those of an earlier list, of 0.9.0's promises.

| Id | 0.9.0 promised | Now |
|---|---|---|
| B9, I12 | `output` and a repeated key never hand on a damaged file. | They compare only name, size and version. Other damage passes until the next check, up to 30 days later. `output --verify` finds it, and `run` has no such option. |
| B10, D10 | A run that needs a missing file or damaged claims is refused at admission. | It fails as it scans, and only if it reads that part. |
| J2, H6 | The leader looks for runs that it does not know before each admission and commit. | With over 64 runs, only the periodic audit or a new leader does. The audit can take ten minutes or more. |
| F1 to F7, I4 | All files that a path matches are checked, pinned and compared on a repeat, and decide the columns' types. | Folders that a filter rules out are not. A column's type can then differ from DuckDB's over the same path. |
| E4 | Sums of DOUBLE and variances have one answer. | Over 2 million rows their last bits can differ from 0.9.0's, and a variance over an infinity is NaN where it was an error. |
| D2 | A doubled or claimed key gives exit 2, and is named. | With a failing check as well, it gives exit 1 and only the check. |
| E9 | A check that finds a row fails the run at once. | It waits for all other checks. |
| C8, B12 | Numbering runs, and runs that read each other, go in order of admission. | A higher priority goes first, and can take the turn from a running one. |
| I7 | A deadline bounds the wait of `run`. | Not while the queue is full. |
| H1, H13 | A task that keeps losing its worker gets 24 attempts, and a commit waits 90 s to see its CSV files. | The run waits until its deadline, or else for an hour. |
| I9 | Every request is safe to repeat. | Creating a token cannot be repeated. If its answer is lost, so are the secret and the name. |
| K1 | Every request gets 401 without the right token, and only then. | `/healthz` needs none, and a deposed leader can answer 401 to a valid one. |
| J1 | The warehouse's backup suffices to rebuild the ledger. | Named tokens are not rebuilt. |
| I3 | A repeated key with copied input returns its result. | That needs a worker that can read the files, since the leader no longer does. |
| E17 | A worker keeps to its `--memory`. | A statement with a window that runs on one worker gets a process outside it. |
