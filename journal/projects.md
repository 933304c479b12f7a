# Projects: one history each, and full names outside SQL

## The problem

A tester (a model) gave twelve tenants one SQL file on 0.15.0. One could publish. The others were refused, because a run with the same table name had no claims in their index.
An analyst's unrelated table `lines` stopped the next night in the same way. And every token could read every run, and every file under the nodes' roots.

The rules that refuse are right for one team: they are what keeps a renamed index from billing twice. So they must stay whole, and see less.

## The design

**A project is a partition of the history.** `LedgerView.published(project)` gives a `PublishedRuns` with that project's runs and amendments alone.
`Indexes`, `Gaps`, `GapJudge`, `StaleTables`, `Replacements` and `PublishedView` are all made from a `PublishedRuns`, so none of them has a rule about projects.
Only what walks the open runs needed a test of its own: turns, waiting for a first table, and retirement.

**A run records its project** in `RunProfile`, and so in its manifest. The key alone would tell, as long as the declaration is known. But `recover --accept-loss` can go on without
a logbook entry, and the project's keys would then fall outside, where `INV` begins at 1. Now a run brings its project back, without input roots.

**A series is stored under its full name,** `acme/INV`. The logbook, recovery, `--last-seen`, the client's notes and `series start` needed no change.
Workers get the short names, and the leader puts the prefix back on their reports. A run outside may not draw from such a name.

**SQL leaves the prefix out, also in `published/`.** Else tenants could not share a file. `PublishedPath` adds the prefix to the key of each reading.

**The ledger decides a declaration, and the logbook then carries it** as an amendment. In the other order, which indexes use, a run outside could commit under `acme/` between the check and the entry.

**Routes are closed unless they say otherwise.** Each is `NOTHING`, `OWN_NAMES` (the server checks the first argument) or `OWN_PART` (the handler filters). A new route that forgets this is refused to projects.

## Options that lost

These were weighed by reading, and not built.

| Option | Why not |
|---|---|
| A test of the project in each rule | About forty places ask the history, and each later rule would have to remember. A run would still visit every other tenant's runs. |
| A ledger and a warehouse for each project | 200 Raft groups and logbooks, and a scheduler across them. It isolates files too, which this design does not. |
| Any `NAME/` is a project, without a declaration | Keys may already hold slashes, and a misspelt prefix would be a new project that bills from 1. |
| Putting `acme/` in front of the path's text | `published/**/*.parquet` would then read `acme` as the key and the key as the table. |
| A project's token adds the prefix to its keys by itself | One run would have two names, and a command that is copied to another token would mean another run. |
| Outside SQL may read `published/acme/...` by its exact name | Its turns and stale tables would cross the border. `query --project` serves the reader who wants that. |

## The rule against billing from 1

A new series or index is refused if its name is in use across the border between a project and the rest. A series that SQL names by a constant is judged at admission, and one that comes from rows at the commit,
against committed numbers, so of two first draws at once the later is refused. `series start NAME 0` already meant "this series begins here". Indexes got `index start`.

Two projects do not refuse each other, or 200 tenants would need 400 declarations. So a token without a project, with the wrong tenant's prefix, bills that tenant's series with the wrong input.
It never begins at 1 unless that project is new, and a project's token cannot do it at all.

## What reading turned up on the way

- `index adopt --from` runs its query with the input `/`. A project's operator could have read any file by it. In a project that input is now `/dev/null`.
- A skip of an unknown run is accepted by `Indexes`, so amendments are filtered by project before it sees them. An exemption names no run, and now records its project.
- The client sends the last number of its latest series with every run. With two projects' tokens in one home folder, the second would have been refused for a series that it cannot see.
- An input root above the warehouse would show every project's tables as plain files. It is refused.
- One project's backfill could fill the queue for all. A project with no open run now always has room for one.
- A link on a worker's own disk cannot be resolved by the leader, so a project's token cannot use input there.

A wrong guess: that `published()` without a project could stay as a convenience. Within the hour a merge had put it back into the report of lost claims, which would then have been silent for every project.
`ModuleBoundariesTest` now refuses it outside tests.

## Measured

100 projects, each with a submitter's token, ran one SQL file with a series `INV`, an index and a named check, all at once, on three days. Three coordinators and two workers shared four cores of a machine at a load of about 70. It was one run of a throwaway script.

| Day | Seconds | Outcome |
|---|---|---|
| 1 | 39.7 | 100 published |
| 2 | 34.0 | 100 published |
| 3 | 65.6 | 100 published. Twenty first failed their check. The leader and a worker were killed, and later the next leader and a worker. |

Every invoice, every kept row of a failed check and all 100 series were equal to a formula. The times say little at that load.
