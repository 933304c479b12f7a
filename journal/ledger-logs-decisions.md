# The ledger logs decisions, not requests

Up to 0.4.0 every member judged every command, again at each replay, by the rules of its own release. So a change of a rule
rewrote history. Now the leader judges a command on a copy of the book, and logs the changes. Members store them.

| Option | Why it lost |
|---|---|
| A version on each entry, and every old rule kept | The guard against a second bill alone is 700 lines that change with each release. |
| A snapshot at each clean stop | A crash, or a member that was down, still leaves a tail. |
| The leader runs ahead on its copy | One entry that is lost would void all those after it, to gain speed that no run needs. |

A decision counts only in its term, and only on the book that was judged, which its number names. So one that arrives after
its timeout cannot land on top of another. That number also took the log index's place in run ids, since a leader does not
know an entry's index before it appends it. The leader reads each decision back before it proposes it, and a rule that throws fails one command.

**Cost.** Commands that change something commit one after another, each after a copy of the book's maps, where they used
to share a sync. A `NoOp` needs no copy and holds nothing up. A run's record is logged with each of its steps.
Copying and judging took 6 ms for each command with 20,000 runs in the book, on a busy machine.

## Logs of 0.1.0 to 0.4.0

Members hold the old entries and take no snapshot. The first leader replays them by a frozen copy of the rules that all four
releases share, and logs the result as a baseline. Only the judgement of a second bill at the commit differs between them,
and an entry does not name its release. So that is read from evidence, in this order:

1. Committed, if no rival meets what both releases required of a twin, or if the log notes the run as published, void or retired.
2. Refused, if the leader logged the refusal after it.
3. Whatever the next numbering run's `seriesSeen` shows.
4. Committed, if it was made again.
5. The warehouse: a manifest or logbook entry, or else the record of the input, which a leader wrote unless it expected a refusal.
   The upgrade waits for a warehouse that is not there, unless `-Dreckon.warehouseIsLost=true` says that it is lost for good.

If the record is another run's too, or there is none to look for, nothing shows the outcome. The run then fails, and its error
names its numbers, which no run gets. It takes an upgrade between a commit and the next entry of that run. Holding it for the
operator would need a new command to publish it, and submitting it again does the same under the guard.

## The commands, as of 0.11.0

The leader judges each command, one at a time, and logs the changes that come of it. The others only store those, so no
later release's rules alter what was decided.

| Command | What the leader decides |
|---|---|
| Admit, Submit | Gives the run a new id and keeps its plan until it is visible or fails. A repeated submission gets its first outcome. |
| Replan | Gives a queued run a plan for what `published/` and its indexes show now, or one that is made again a plan of this release. |
| Refuse, TurnAway | Record a submission that was turned away, or a queued run that is refused when it is planned at its turn. |
| Agree | Judges each item of a round alone: accepted, stale (it rests on something lost), or in conflict with a value accepted earlier. An accepted item never changes within one execution. |
| Restart | Starts a new execution of a run whose agreed choice was lost. The other choices are agreed again unchanged, and [keep their work](../docs/promises.md#what-a-fault-costs). |
| Publish | Checks the run, its execution, the proposer's term, that the series have not moved, that the [claims](publication.md#claims) are those that it compared with, and that no other run has replaced the key that this one replaces. Reserves the numbers and names every file. A repeat changes nothing. |
| MarkPublished | Notes that the run is visible, moves its series on, and drops its file list. From then on it is called `published`. |
| MakeAgain, MarkVoid | Start a new execution of a committed run whose files are lost; note that it was given up. |
| EndTrial, Expire | Judge a trial as a commit would be, without using anything; forget it. |
| Fail, Cancel | End a run that is not committed. It uses no numbers. |
| Retire, MarkRetired | Hide a run from `published/`; note that its files are gone. |
| StartSeries, AdvanceSeries | Continue a series from an older system; pass over numbers after a restore. Both are refused while a run is numbering. |
| Amend | Notes the adoptions, skips, exceptions and forgettings that the logbook has recorded for the indexes. |
| Bind, CatchUp, Await | Note that the ledger has taken a warehouse over; learn its runs; learn one that never became visible. |
| Discard | Fails a run whose commit an operator has rejected at a [recovery](../docs/procedures.md#a-lost-coordinator). |
| NoOp | Makes the next read current. A cut-off leader cannot commit one. |

A run without rounds adds three entries: Admit, Publish and MarkPublished. A large command takes one for each MiB.

The ledger is the catalog of `published/`, and holds the queue. A run waits until the runs that [go before it](../docs/commands.md#priorities) are visible, failed or void.
It starts only with a plan that has seen exactly what `published/` shows then. Otherwise the leader plans it again, over its pinned input, which costs one more entry
and round. A writer does not wait for a reader that has started.
A reader of a table that an open run is the first to publish has no plan until its turn. It waits for all earlier runs, later ones
wait until it is planned, and its input is pinned only then.

Limits: 256 open runs of each priority, 128 MiB for one compressed command (five million output files; a run past it
fails), 1,000 bytes for a key. The ledger keeps one small
record for each key, for good, and the outcomes of the last 1,024 submissions. It takes a snapshot every 512 entries and deletes the log before it.

For each [unique index](../docs/pipelines.md#billing-once), a run's record holds its keys if they come only from variables, and otherwise the name
of their folder under `.reckon/claims/`. So the ledger alone refuses a repeated day, and workers compare ids.

## Stored formats in 0.17.0

| Stored thing | Form | Version |
|---|---|---|
| A member's folder | `member.json` beside Ratis's `log/` | `"format": 9` |
| Log entry | version, submission, part number and count, then a part of the decision as deflated Smile | first byte, 9 |
| Snapshot | version, then deflated Smile, in which older runs are packed in groups of 64 | first byte, 9 |
| The request of a run without a plan, inside both | with the listing of its input: version, then deflated Smile | first byte, 2 |
| `_run.json` | JSON, in the order `format`, `receipt`, `receiptChecksum`, `files`, `filesChecksum` | `"format": 5` |
| Markers, `.reckon/checksums-RUN_ID.json` | as `_run.json` | the same |
| `.reckon/failed-RUN_ID`, and `.reckon/failed-token-NAME-CREATED` for a revoked token | only its name counts | |
| `.reckon/witness/reached-EPOCH-LEDGER-TERM-INDEX` for a watermark, and `.reckon/witness/era-N` | only its name counts | |
| `.reckon/input-*.bin` | the files that a run read, and the metadata file of each Iceberg table: version, then deflated Smile | first byte, 2 |
| `.reckon/timeline-*.bin` | a run's timeline and analysis, which nothing else needs: version, then deflated Smile | first byte, 1 |
| `.reckon/account-*.bin` | what `show` tells of a run: version, then deflated Smile | first byte, 1 |
| `.reckon/claims/INDEX/id=N/` | a run's keys, sorted, as Parquet in blocks of 4,096 with the columns `key_1`, `key_2` and so on, and `_files` with their checksums: version, then deflated Smile | first byte of `_files`, 2 |
| `.reckon/copies-*.bin` | the files whose copies on workers' disks differ: version, then deflated Smile | first byte, 1 |
| `.reckon/namespaces/*`, `.reckon/iceberg/*/versions/*` | an Iceberg namespace and its snapshots: version, then deflated Smile. An empty `NAME.1` drops `NAME`, `NAME.2` defines it again, and the highest counts. | first byte, 1 for a namespace and 3 for its snapshots |
| `.reckon/identity.json`, `.reckon/log-*.json` | JSON; an entry in the order `format`, `entry`, `entryChecksum`, `files`, `filesChecksum` | `"format": 5` |

A file of a partitioned table has its `partition` in `files`. A release that does not know that field reads the same rows.

A checksum in JSON is the CRC-32C of the text of the value's tokens in UTF-8, each followed by a zero byte.

A run's record, in the ledger and in `_run.json`, has its `provenance`: for each path under `published/` the tables that were computed from it, the
last commit that the run has seen, and what `--allow-stale` has cleared. Stale tables follow from these records alone, so a recovery has them too.

Earlier formats are read as they are. Only a log of format 1 or 2, which holds commands, is replayed once by the first leader after the upgrade.
A release refuses a version that it does not know, by name, and coordinators of different formats refuse each other.
An open run's plan is stored too, in format 9. Let open runs finish before an upgrade from 0.15.0 or earlier: one that is not yet committed fails after it, and its key can be submitted again.

A run that is left queued or running fails if the plan format has changed, and can be submitted again. A committed one is published. For one of 0.3.0
or 0.4.0 the first leader may need the warehouse to tell how it ended, and `status` says so while that is away. If nothing shows how it ended, the upgrade is refused
with the ledger unchanged, and `status` names the run for the earlier release to finish.

## Format 10, in 0.19.0

The label, the entries and the snapshots of the ledger have format 10. A run's record gains the files that it excluded, the filters of its readings, the turn that it repairs and the names of its warnings.
A skip names the keys that it is for, and a new amendment calls a series separate. The warehouse has the same additions, and keeps format 5, since an earlier release stops at the ledger's label before it reads any.
`make-samples.sh` and `make-format.sh`, among the resources of `acceptance`, made the samples.
