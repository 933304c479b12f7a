# What the ledger cannot mend, and why

Each of these has a row among the known issues and a test that is expected to fail, unless it says that it is no bug.

## Numbers repeat if ledger and warehouse both go back

Take a cluster that billed Monday, and one that billed Monday and Tuesday and was then restored to Monday. Every byte that Reckon can read is equal. The first must
go on at 3 and the second at 5, so no program is right for both. A restore that has copied Monday whole and is still at work is the same state. If it copies
in another order, the [hole in the logbook](bugs/hole-in-the-logbook.md) mostly shows it.

Only a witness outside can help, which is `--last-seen`. Having the client keep that number in the user's folder was weighed. A nightly job in a fresh
container has no such folder, so the guard would be absent just where it seemed to be on. `LostWarehouseTest.noNumberRepeats...` shows the limit.

## A store forgets a write that it has acknowledged

S3 has no request that asks whether a write is synced, and a read returns it either way. After the run's scratch is freed, the store has the only copy.
Reckon notices the loss, calls the run `missing`, and repeats no number. `LostWarehouseTest.aStoreThatForgets...` shows the limit.

## A lost or void run can leave a gap

If a manifest may have been visible, a reader may have sent its numbers out, and a read leaves no trace. Giving them out again may repeat them, and keeping them
may leave a gap. Reckon takes the gap and names it. The same test shows it.

## A commit counts after its deadline

[The proof](bugs/commit-long-after-deadline.md) was checked again, now that a commit is told only after its entry in the logbook. A leader could fail a late commit that has no entry. But the
entry is then the last step, and its write can land late just as a proposal can. That would throw finished nights away and leave the limit. `AcrossLeadersTest` shows it.

## A failing check hides a doubled key

Checks and indexes run side by side, and the first error ends the run. Reporting whichever came first would make the exit code a matter of timing, so the checks always win.
For the index to win, every run with a failing check would have to be computed once more without its checks. Either way nothing is published. `LedgerLimitsTest` shows it.

## A reader without a plan holds up all later runs

Its SQL cannot be bound. Its paths are known, but nothing tells its tables, series and indexes, [by which the ledger judges later runs](bugs/reader-refused-behind-an-open-run.md). Letting runs pass it would change which nights it sees. It matters only while
[the run before it is stuck](passing-a-stuck-run.md). `LedgerLimitsTest` shows it.

## On S3 the files of a lost ledger's open run stay

Attempts write the published files themselves. A backup that ran during a night can hold all of its files without its entry or manifest, though it was published
a moment later. Those files are then the last copy of invoices that were sent, and look exactly like an open run's. So only an operator may delete them.
`KnownWarehouseLimitsTest` shows it.

## No bugs

- An earlier release on upgraded folders loses nothing. Since 0.8.0 it stops at the label in `member.json`, and each change of a stored record raises the format (`StoredLedgerTest`).
- A run without numbers whose entry is in the logbook, and whose manifest and files are gone, may have been visible. So it is `missing` and keeps its claims, or its
  rows could be billed again. `retire --forget` and `index forget` give it up.
- `index forget` needs room for its entry, since no outcome is told that the warehouse lacks. `retire` works on a full disk, and makes that room.
- Namespaces live only in the warehouse, so `--accept-loss` gives up those that it lacks. [Such a restore is noticed](bugs/namespace-vanishes-at-a-restore.md), and the command says so.
- A request for a run by its id is confirmed by a majority after the read, as every route of runs is (`LocalClusterGuardsTest`).
- A survey revokes the tokens whose records it finds before it learns anything else (`RepeatedRequestsTest.aRevokedTokenStaysSo...`).

A sound follower once did not catch up within 30 s. That was not reproduced. A script that waits so long for a snapshot did wait in vain, but in the case that was examined the paused leader
had kept its term, and so its log. The follower caught up from that log in 2 s. Once, on a machine with nine times as much work as cores, a restarted follower was not
ready within 25 s. Its logs were not kept.

## Two small mends on S3

A conditional replacement of an object that is gone gets 404 from AWS, which counted as bad data. It now counts as a failed condition (`S3StoreTest.replacing...`).
And no error of the store counts as damage of a logbook entry any longer; only 403 was exempt.
