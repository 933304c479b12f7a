# Limits of the ledger and the warehouse, and why they stay

Mostly superseded by [void without a gap](void-without-a-gap.md), [refusing what is in doubt](refusing-what-is-in-doubt.md) and [a slow store](leader-and-a-slow-store.md).

Each has a test that is expected to fail, unless it says otherwise. None of the rejected options was built.

## A committed run loses its files and its input

The rows then exist nowhere, so nothing can publish them. The numbers could be drawn again only if nobody had seen them and no later run had
drawn. Status shows them from the logbook's entry on, and later runs number meanwhile, so closing the gap would repeat a number, or change one that was shown.
Withholding numbers until a run is visible, and holding all later runs until then, would allow it. That needs a series to move back, which no stored change can do,
and a published run whose files are lost a moment later leaves the same gap. `LostStagingTest`.

## A commit of 0.3.0 that 0.4.0 judges otherwise, and whose outcome nothing shows

[Every other commit is decided](bugs/unknown-commit-of-a-former-leader.md). Release 0.4.0 judged the entries of 0.3.0 anew, and its start leaves only a new term in the log, as a restart of 0.3.0 does. Take the stored log
of 0.3.0 up to the commit of `feb-01`. The build of 0.3.0 commits that night, and its client holds the numbers 13 to 15. The build of 0.4.0, given the same bytes, refuses it as a second
bill. Freeing the numbers repeats them in the first case, and publishing the run breaks the word of the second. So the run fails and its numbers stay used, which is a gap. `UnknownVerdictTest`.

## A poll without a ticket

After a cancellation, the next poll of the cancelled submission and a new submission of the same job are the same bytes. The first must be told `Cancelled`, and the second must run.
Reckon joins either to work that is still under way, and otherwise starts the key again. So a new submission can be told `Cancelled`, and a cancelled one can be published. Keeping
the answer would only move the mistake, and refusing such polls would break programs that follow the manual. `PollWithoutTicketTest`, `JoinedPollTest`.

## A warehouse that refuses every coordinator

Runs wait, the leadership goes round, and `status` says why. That was suspected of being a hang. It is meant: the run goes on by itself once the warehouse is mended, as
`RefusedWritesTest` shows for one coordinator, and a deadline or `cancel` ends it meanwhile. Each new leader may redo a part of the run's work.

## A long or hung read of a run's output

A read of a whole run is given up when its leader's term ends, so that the client of a hanging warehouse gets to the next leader. While writes hang, terms last 15 s,
and a longer read never ends. Letting it outlast the term would give output without a majority, and call a run damaged that the next leader has retired. `LongOutputTest`.

Reads of one run go one at a time, and four runs at once, since many at once ended coordinators for memory. A read that never returns keeps its place until that coordinator is
restarted. A time limit on the wait would let the repeats of one hung run take all four places. Both need a read that reports its progress, which was not built. The hung
read was found by reading and is shown only in process. `HungReadTest`.

## A store that does not sync, and a file of release 0.1.0

S3 has no request that shows whether an object is synced, and the store has the only copy. The first release recorded no checksum, and one taken now would vouch for any
damage that is already there. `KnownWarehouseLimitsTest`, where a deletion stands in for the power loss.

## A direct reader sees a run without its files for a moment

**On S3** a manifest is written on the condition that its key has none. A store knows no other way to refuse a late write, so either a retired run's
key stays taken for good, or the late write succeeds. An empty manifest in its place would close that, but every program that takes a
manifest for a published run would then see retired nights as empty ones, always and not for seconds.

**In a folder** whoever empties staging can be inside the draft as it is renamed, and goes on deleting there. So the draft would have to lie elsewhere.
Inside the warehouse it is read: DuckDB 1.5.1 counted a night twice through `**/bills/*.parquet` with a draft under `.reckon/`, and that would be so at each
publication. A third folder beside the two needs a permission that installations need not have given. `KnownWarehouseLimitsTest`.

## Work that was lost with an earlier leader is not counted

An attempt starts, and its leader and its worker die. All that is left is the same as if it had never started. Only a log entry before each attempt
would tell the two apart, where a whole run now takes three. `AcrossLeadersTest`, which also has [the commit past a deadline](bugs/commit-long-after-deadline.md).

## An old ledger that cannot see its warehouse shows what it has

With every coordinator's folder rolled back and the warehouse away, the coordinators see exactly what current ones would see. Showing no runs then would
blind the operator in each outage of the store. `OldLedgerTest`.

## A recovery from a former leader's log publishes a cancelled run

Only if the warehouse took no writes from the cancellation until the majority's disks were lost; [otherwise it has a record](bugs/recovery-publishes-cancelled-run.md).
The log that is left, and the warehouse, are then the same as if the commit had reached the majority and its client had been told so. Failing
the run would break that word instead. A cancellation that waited for the warehouse would not work when it is most needed, and nor would a deadline. `FormerLeadersLogTest`.

A kill just after a forced recovery has given the ledger its new id was suspected too. Once that entry is applied, the next leader asks for the recovery again,
which `CustodyTest.openRunDoesNotGoOnAfterARecoveryThatMayHaveLostItsEnd` shows. The milliseconds in which it is logged and not known to be committed were only read, and not tried.

## With one of three coordinators down, a second cannot restart

A and B acknowledge a commit that C lacks. A goes down, and B restarts from a backup. B and C now see exactly what they would see if B's disk were current and
there had been no commit. Going on is right in that case, and repeats invoice numbers in this one. A mark of a clean stop is in the backup too. The logbook could vouch for
numbers, but not for cancellations, failures and retirements, and the gate would then depend on the warehouse. That is what `coordinator recover` does, with an operator's
word that A is stopped. `RepairTest`.

[A backfill that holds tonight's run](open-numbering-runs-go-one-at-a-time.md) has its own page.
