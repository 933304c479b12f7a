# The ledger as the catalog of `published/`

In 0.2.0 `published/` was a glob over the warehouse. A pipeline that leaves out what was billed before reads "no file" as
"nothing billed", so every way of finding too few files was a second bill with exit 0: a lost file, a misspelt path, a
name that the warehouse escapes, a night that was still running. An operator found each by hand, without any crash.

## Which files

| Option | Verdict |
|---|---|
| List the warehouse, and compare with the ledger | Two sources that must agree, and on S3 a listing for each file. Not built. |
| Keep every file's name in the ledger | A large night has thousands of files, and the ledger keeps its records for good, in memory and in every snapshot. Not built. |
| **The ledger names the runs, and each run's manifest its files** | One read for each run that the path shows. Each file is looked up by name, and its size, rows and checksum are compared. |

Size and rows alone came first, but two small nights can have files of equal size and rows. A checksum of the last 64 KiB came
next, and missed damage in the middle. To check all bytes every night would read all history, where a scan reads one column. So
a file has both checksums. A leader reads all of it once if its times have moved, and otherwise up to 32 MiB of unchecked files
for each source and night. Decay that moves no time is left to [the checksums of pages](bugs/damaged-published-file.md), where a file has them.

With 300 earlier nights of one file each, a small night took 0.14 s from submit to published, against 0.09 s in 0.2.0
(medians of 20, in a folder, on a shared machine at a load of 20 to 40 on 32 cores). The noise is as large as the
difference: nights 11 to 30 took 0.16 s and 0.22 s.

**A path that matches nothing** is the first night or a typo, and the files cannot tell which. The run itself can: a
path that will one day match this pipeline's tables matches this run's own key and table. The same test, turned around,
catches a misspelt key, which would hide the night from its successors.

**A replacement stands in for the key that it replaces.** Otherwise `night-*` loses a night that was corrected under the
key `fix`, and the next night bills its rows again. Refusing such a key was the alternative; it protects only the paths that
the ledger has already met. The price is that two separate reads of `night-*` and `fix*` both show that run. In one read it
counts once.

The state machine matches users' patterns, so a slow match would stop every coordinator, at each replay too. Each
stretch between two stars is therefore an atomic group. `PublishedRunsTest` holds 40 stars against a key of 1,000 bytes.

## Who waits

Four overlapping nights without numbers were submitted at once, three times over, on two workers:

| | Rows billed, of 2,000,000 | Seconds for all four | Rounds and entries of a night |
|---|---|---|---|
| 0.2.0 | 5,000,000 each time | 0.36, 0.24, 0.23 | 1 and 3 |
| Now | 2,000,000 each time | 1.41, 1.04, 0.79 | 1 and 3 for the first, 2 and 4 for those that waited |

| Option | Verdict |
|---|---|
| Widen the leader's queue to runs without numbers | It is lost with the leader, and was the reason why a waiting run was missing from status. Removed. |
| Run at once, check at the commit, and redo on a change | Of n such nights at once, each commit undoes all others: n(n+1)/2 runs' work for n. A month's roll-up could be undone every night. Not built. |
| A reader holds off writers until it commits | Tonight's invoices would wait for a roll-up. Not built. |
| **Queue in the ledger; start only with a current plan** | A run's place in the order is its start. It waits for earlier writers of what it reads, and nobody waits for a reader that has pinned its files. |

An admission carries the ids of the runs that its plan saw. The state machine starts the run only when no earlier writer is
open and those ids are what `published/` shows, so a leader with a stale view can cost a second plan, never a wrong one. A
later writer waits while an earlier reader is still queued, or a stream of writers could starve it. `TurnsTest` checks 100
random schedules against the serial order, restoring the ledger from its snapshot before every entry.

The commit does not compare those ids again, since nothing that comes earlier in the order can commit after the start. With
priorities something can. `Execution.seen` is kept until the commit for `retire`, so that check has what it needs, and
`Replan` is the way to redo.

A waiting run is planned twice. The first plan is not waste: it refuses a bad pipeline at once, and it stands if the writers fail.

## Retiring

A retirement is two entries, with the deletion between them, which any leader finishes. Whether pipelines read a table is
judged from the paths of all runs on record, which receipts also carry, so the answer outlasts the ledger. Runs of format 1
have no such record. They count as writing every table and as being read, so a night that was deleted by hand stops
pipelines until it is retired. Taking them for unread would have been silent.
