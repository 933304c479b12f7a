# A series that has gone on across a project's border

## The problem

The manual moves a pipeline into a project with `series start acme/INV LAST`. The older nights stay outside, and so must their corrections, which draw from `INV`.
[They repeated the project's numbers](bugs/correction-after-a-move-repeated-numbers.md). A restore can bring the same about without any move being recorded: the backup lacks
`acme/INV`, and the operator creates it with `series advance`.

## Options

| Option | Why not |
|---|---|
| Close the old series for good at `series start` | Corrections of older nights would need other SQL. Ledgers that have already moved would stay open, and so would a restored one. |
| One series under two names | Corrections would just work. But runs of two projects would have to take turns and wait for each other's void runs, and a wrong guess would leave silent gaps in both. |
| Record the link at `series start` | It is one more thing that a backup can lack, and it does nothing for earlier releases' ledgers. |
| **Derive the link from the runs, and let only the further series draw** | Chosen. A wrong guess is a refusal, and only the exception is stored, so its loss fails closed. |

## The rule

Two series of one name, one in a project and one outside, continue each other if the later one began above 0, and at or beyond the beginning of the earlier one.
A series begins before the lowest number that a run drew from it. Without a run it begins where it stands, and counts as the later. [Of two such above 0](bugs/numbers-repeated-after-a-move-without-a-backup.md), the further is the later.
A run may draw from one of them only if the other is not further. It is judged at admission, at its turn and at its commit, so of two runs at equal ends the first to commit wins.

A first draft asked that the later one begin exactly where the earlier one stood. That misses a `LAST` which is a night too old, and a night that still runs outside between
`series start` and the project's first night. Both repeat numbers. The price of the wider rule is that a tenant who comes from an older system at 500, beside an `INV` that has passed 1 to 1,200,
looks the same. `series separate` is for that, and is an amendment, so the logbook carries it.

## What the seeded backups found

With the rule in place, `BackupStoriesTest` still repeated a number on its first run. A correction outside had drawn the last numbers, the restore lost it, and the project's next night drew them again:
the client held a project's run only to that project's notes. It now adds its notes of the series outside that have a twin in the project. Since 0.20.0 [a project's own token is held to them too](bugs/projects-token-is-not-held-to-the-notes.md).

## What 0.20.0 added

- [A series without runs above 0](bugs/move-is-forgotten-with-its-runs.md) does not draw behind its twin, wherever that began.
- [A project's token cannot tie its series to one outside.](bugs/tenant-holds-up-a-series-outside.md)
- [A start just where another project's series stands](bugs/numbers-repeat-between-two-projects.md) is refused.

## What it does not cover

- Two projects are never compared when they draw. Hundreds of tenants begin at similar numbers under one name, and each would need the exception.
- A series that goes on under another name.
- A lost project's key, from a client without notes. If the backup is older than the project, the cluster has the same state as one that never had it, and `beta/tuesday` is the same request as an ordinary `eu/tuesday`.
  To refuse every new prefix would stop keys such as `depot-17/monday`, and would need a way to declare a prefix. To refuse it only on clusters with projects would still do that, and miss the first project. So it stays open.
