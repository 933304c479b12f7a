# Checks of remembered numbers and stale tables in 0.16.0

A tester (a model) who wrote none of the fixes ran them on local clusters of three coordinators. Expected sums were worked out by hand.

## What held

Each scene ran on a new cluster, and on one whose first nights 0.15.0 had published. Two clients with one data folder worked at once.

| Scene | Result |
|---|---|
| Five nights carry 100 each, the second is corrected to 10, and the refusal's advice is followed, with `coordinator recover` on empty ledgers after the first repair | The sixth has 510. The series has no gap. |
| A week with the SQL of `docs/week.md`: a late depot, three corrections, a credit note, the month, retention | The month has 126.00 and 98.00. A retired night's shipment is not billed again. |
| The leader is killed beside a repair, and before `--allow-stale` (upgraded cluster only) | The same 510, and the dropped shipment is billed once. |
| The repeat of a key after a late file | It names the file, and advises a new key first. |
| The repeat of keys of 0.15.0, also of a replaced one | Their first results |
| Four clients publish at once | The note has every series' last number. |
| `run` without a cluster | Refused, though only after the private cluster has started |

## The corrected roll-up

A roll-up that was corrected with `--replaces` did not go stale with a night that came after the first roll-up, and could read such a night while that was stale.
Every replacement was spared by later places, though only a link of a chain needs that.

| Rule | Why not |
|---|---|
| Spare a replacement only if its path matches its own tables | Two pipelines that read each other could never be repaired. A test now has them. |
| Spare it only from the runs that descend from the replaced one | Exact, but it takes a search for each correction, and the order of repairs no longer follows from places. |
| Move it to just before its first reader | Places tie, and move again with each further correction. |
| Move it to its own turn if nobody has read the replaced run | An earlier place that begins to read it would no longer follow it. |
| Spare it only if a run in a later place has read the replaced one, and keep its place | Chosen. No table that was stale before is clear now. |

Only the first of these has a test against it; the others were weighed on paper. The pass now goes by turns, since a run reads only what was committed before it, and the repairs are sorted afterwards.
Nothing stored has changed. A roll-up that a later run has read still has the limit, and a test that is expected to fail.

## What was left as it is

- **The week after an upgrade.** The first correction makes all tables of the later old nights stale. `--allow-stale` clears only what its run reads, so the next night needs it for
  `billed`, and the month again for `invoices`. `docs/week.md` now says so.
- **Manifests of format 5.** 0.15.0 recovered a warehouse of 17 runs with the new fields, returned a repeated key, went on with both series and left out a claimed shipment. It passes over the fields, and has its own
  bugs again. That agrees with `docs/ledger.md`, which asks for a refusal only of unknown versions.
- **A checksum without its file.** The repeat of a published key exits with 3, and says that the run is published and which file is missing. So does a repeat whose files are all gone.
  Exit 0 would tell a scheduler that a short night is whole.
- **`If-Match` on writes**, by reading. It has two uses, both in `S3Warehouse`: a manifest takes a placeholder's place, or that of the same run's manifest with lost files. Each reads what is there first. On a store that ignores it,
  a deposed leader's delayed write could land on a later marker or manifest. So "nothing changes" rests on it in that race, as `docs/ledger.md` says. It was not staged.

## The second reading

| Change | Verdict |
|---|---|
| The port of the backup in another bucket | As strict. Only the client's data folder differs. |
| The lossy store of `WarehouseIdentityTest` | As strict. Only probes get 412, and no assertion has changed. |
| The expected failures that left `LostWarehouseTest` and `WarehouseIdentityTest` | `RememberedNumbersTest` has both scenes, and asserts the refusal and its advice. Two more now assert the limit of a store that forgets, and that no number repeats. |
| The one that left `SpillHeaderTest` | Covered in part. `ScratchLinksTest` calls the check, but would not notice if a worker's start stopped calling it. A block that lives under 0.2 s is taken for a fault of memory, and has no test. |
| `RebuiltClaimsTest` | Sound. It keeps a change that the night must not see, and adds the correction that it must. No test rebuilds an earlier release's night that ran past a correction any more. |
| The simulator under `Director` | No check, seed or limit is gone, and one promise is new. The director catches what `open` throws, and the simulator throws it again. |
| `Input`, `Outpost`, `StoredLedgerTest`, `ReplicaTest`, `PlanBuilder` | A folder for each process, visibility, the next unknown format and new constructors |
