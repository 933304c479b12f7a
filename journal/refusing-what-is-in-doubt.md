# Refusing what the ledger cannot know

[An earlier entry](ledger-limits.md) showed several pairs of histories that leave the same bytes, and let the ledger guess between them. Each guess is now a question or a refusal.

| In doubt | Now | Rejected |
|---|---|---|
| Ledger and warehouse were both restored | `--last-seen INV=N` refuses the run, and `series advance` passes over the numbers | Requiring that the series stands at exactly N would refuse repeats, and pipelines that share a series. Advancing by itself would turn a typo into a gap. |
| A recovery finds a commit that the logbook lacks | It lists the commit, and needs `--publish` or `--discard` | Discarding all would fail a run whose client was told `committed`. Discarding is possible at all because [a commit no longer moves the series](void-without-a-gap.md). |
| Every disk may be old, and the warehouse is away | A process tells nothing of runs until it has read the logbook once | Asking that of every new leader would blind the operator in each outage of the store. So followers read it as they start. |
| A request without a ticket meets a cancelled key | 422, with the way on | The rule is the ledger's. A check in the API alone would miss a cancellation that lands during admission. |
| A commit of 0.3.0 that 0.4.0 judges otherwise | The upgrade is refused | Checking each folder as it opens would refuse a member that merely lags. The leader decides, and a folder keeps its old label until then. |

The refused upgrade is tested on the stored log of 0.3.0, and the label on a stored folder. No build of 0.3.0 was started on such a folder afterwards.

## What stays outside our control

**A cancellation that only lost disks knew of.** Suppose that a leader is cut off as it proposes a commit, the others cancel the run while the warehouse takes no writes, and then their
disks are rolled back, not wiped. All members are there, so nobody has to run `recover`, and the bytes are those of a plain power loss just after a commit. Asking the operator would stop
billing after every such power loss. The promises require that at most a minority of disks is old.

**A store that does not sync, and files deleted by hand,** are [requirements](../docs/procedures.md#choosing-a-store). `CustodyOnEachStoreTest` holds that both are noticed.

**Damage in a file of 0.1.0 before its checksum was taken.** The checksums are a record of their own, since a manifest is written once.

A commit that counts after its deadline, and counters that miss an earlier leader's work, were never wrong. The manual now defines both.
