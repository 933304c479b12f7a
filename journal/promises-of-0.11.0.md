# The promises of 0.11.0, checked from outside

Someone who wrote none of the code recorded what clients sent and got while nodes failed under load, and held that record against each promise.
The build was 949c2c4c. **134 faults and 846 published runs gave no wrong row, no lost run, and no repeated or skipped number.**
One promise about priorities did not hold, which cost only time.

## Method

Each of twelve clusters had three or five coordinators and four workers of one slot and 512 MB, as processes. Two or three clusters shared eight cores with
other work, and the machine's load was 70 to 105 on 32 cores. So a restart took 10 to 50 s, sound workers went silent unasked, and no time here is a measurement.

Five clients submitted nights to two lanes, each with a unique index, four series and an Iceberg namespace. A night has 10,000 to 212,000 ids with revisions and very uneven customers,
and many overlap their neighbours. Most leave out what is `claimed`, and the others must be refused if they overlap. Priorities, edge modes and the naive plan were drawn at random.
Nights were tried, replaced, compared, cancelled, repeated and retired. Beside them ran a report over five million rows, roll-ups over `published/`, two readers with pyiceberg, a client
that made and revoked tokens, two that polled the status, and one that watched the warehouse itself. Each request went to a random coordinator.

The checker shares no code with Reckon or its fault harness. Every night draws one number of a series of its lane, which gives their serial order. The checker replays that order in DuckDB 1.5.1,
with its own claims and counters, and compares each table's types, count and sum of row hashes. A status, snapshot, roll-up, trial or refusal must match a prefix of that order
which can have held between the request and its answer.

| Seed | Warehouse | Faults | Count | Published | Findings |
|---|---|---|---|---|---|
| 1 | Folder | A killed leader | 1 | 24 | |
| 2 | Folder | Mixed, with large nights | 11 | 98 | Our last Iceberg read timed out, so nothing looked for waste |
| 3, 11 | MinIO | Mixed, also of the store | 24 | 136 | |
| 4 | Folder | Mixed, on five coordinators | 8 | 71 | 1 |
| 5 | Folder | Only drains, with large nights | 7 | 53 | 4 |
| 6, 10 | Folder | Most or all coordinators' disks old or empty, then `recover`; pauses and cuts | 14 | 53 | 2, 3 |
| 7 | MinIO | Mostly pauses and cuts | 23 | 127 | 3 |
| 8 | Folder | Pauses and cuts of 12 to 35 s | 10 | 97 | |
| 9 | Folder | Mostly of workers, with large nights | 18 | 90 | |
| 12 | Folder | Mostly of coordinators | 18 | 97 | |

There were 45 cuts (7 of them one-way), 33 pauses, 17 kills (2 of every node), 16 drains (4 with a killed leader), 12 old or empty disks of a minority of coordinators,
3 of workers, and 8 recoveries. The record has 57,095 events, 99 cancelled runs and 38 retirements.

## The promises

| Promise | Stated in | Held against | Broken |
|---|---|---|---|
| A run is visible only after its commit, whole, and never changes | Promises 1 | 786 first sights in the warehouse, and the bytes of 750 again at the end | 0 |
| Rows and types equal one machine's | Promises 2 | 538 nights with 21.7 million lines, and 187 reads of reports | 0 |
| `random()` has one value in all tables | Promises 2 | The same reads of reports | 0 |
| Numbers have no gap, never repeat or change, and show only once published | Promises 3 | 145,708 numbers, 83,510 answers about runs, and the series in 7,557 statuses | 0 |
| A commit, failure or cancellation stands, and nothing published is lost, also after `recover` | Promises 3, 5 and 7 | 1,463 runs, of which 846 were published | 0 |
| A minority decides and tells nothing | Promises 4 and 7 | 3,331 requests to coordinators without a majority, some of them down or paused | 0 |
| A key is published once, and a ticket finds its run | Promises 5, commands | 1,233 tickets, and 65 repeats with another variable | 0 |
| No id is billed twice, a replacement takes over the claims, and a refusal counts its keys rightly | Billing once | 538 nights, 115 replacements, 107 refusals and 24 lists of an index | 0 |
| Within a minority no fault fails a run, and every run ends | Promises 6 | Every run of the ten clusters without a recovery | 0 |
| Scratch and staging are emptied | Promises 6 | 11 clusters at their end | Not yet in 2 (finding 3) |
| A snapshot has whole runs as they stood during the request, swaps a replacement at once, and never goes back | Iceberg | 3,299 loaded tables, and 11,471 reads of a night's rows | 0 |
| A pinned namespace's tables agree, and only `retire` takes a reader's files | Iceberg | 1,078 pinned reads, and each error of a missing file, table or snapshot | 0 |
| `published/` shows the runs that stand | Commands | 428 reads of roll-ups | 0 |
| A trial counts from 0, and uses no number or claim | Team | 147 trials | 0 |
| A diff is exact | Team | 141 diffs: their counts and the rows shown | 0 |
| The higher run goes first, and then the earlier | Team | 143 and 133 pairs of open runs | **1** (finding 1) |
| A token works until it is revoked and never after, within its role | Team | 3,954 uses before, 4,290 after, and 1,377 beyond the role | 0 |
| A run's record names its submitter | Team | 291 records | 0 |
| A drained worker exits with 0 in 25 s, and nothing is redone | Recovery | 23 workers, of which the slowest was seen gone after 25.6 s; 53 runs | See finding 4 |

## Findings

1. **A high run can wait for the whole of a normal one.** A low run had been passed five times, so it ranked as high, but such a rank sends no run back (`Turns.maySendBack`).
   A high run then queued behind it, while the normal run kept its turn and was published first. The manual says that a higher run takes the turn from a lower one that has not committed.
   It needs no fault, and repeats on the ledger alone: on one series, admit a low run, publish four normal ones, admit a fifth, and then a high one.
   Release 0.12.0 [mends it](second-week.md#a-high-run-behind-aged-ones), also behind a chain of such runs.
2. **Between a lost majority and the end of `recover`, a POST gets 422.** The API's page gives 503 for a ledger that is behind its warehouse, and its example client repeats only that.
   It happened 119 times. Another 22 requests got 404 for runs that had been open and were lost with the disks, as the manual allows. Nobody had seen any of them committed.
   Release 0.12.0 [answers 503](second-week.md#requests-during-a-recovery).
3. **Waste goes later than "when the run ends".** On MinIO two objects that no manifest names were still there 30 and 49 s after their runs were published. After a recovery the workers held
   52 files of blocks, under a leader that was 18 s old. The code explains both: `Sweeps` looks again after 30 s and then six minutes, and a new leader leaves unknown runs alone for 30 s.
   We had stopped those clusters, so we did not see the files go. Three later clusters, which we would have given two minutes, had no waste at the first look.
4. **One run under drains alone redid 5.3 s of work.** The leader's log shows that a worker which was not draining went silent at that moment, probably for want of a core. No other run of that cluster redid any.
5. A replacement of `b-100004` by `b-100007` is refused, because the digits are read as two months of the year 1000. The manual has the rule, and the message gives a way on.

## Does the checker see anything?

We changed the sound record of seed 1 in 16 ways, one at a time, and named beforehand the rule that each must break. All 16 did: a lost row, an altered row, an extra row in a trial, a gap,
overlapping nights that were both published, a cancelled run that was published, a run seen in part, one seen early, one lost, a stale snapshot, pinned tables that differ,
a stale status, an answer from a minority, a wrong diff, a revoked token that works, and priorities turned over.

The checker was loosened twice after it had seen a record. It accepts the refusal of finding 5, and a client's failure to connect to a store that we had killed. That run was read at the end.

## Not covered

- Power loss, full or hung disks, damaged files, `void`, deadlines, a restored warehouse, `coordinator replace`, and upgrades.
- `index adopt` and `forget`, `--allow-duplicates`, keys of several columns, a full queue, and that `recover` revokes every token.
- Spark, tags, changing columns, `iceberg_scan`, CSV, and input on S3 or on the workers' disks.
- TLS, zones, the grid and many machines. The clients used the HTTP API, so no exit code of `run` was checked.
- Narrow moments. Faults came at random times, and only 28 published runs report redone work, a figure that a change of leader lowers. The seeds fix the faults, but not the clients' choices or the timing.
