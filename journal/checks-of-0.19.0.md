# The checks of 0.19.0

All testers were models that had written none of the code that they tested. They shared one machine of 32 cores with the builds, at a load of 50 to 300.

## On 0.18.0

| Part | Finds | What held |
|---|---|---|
| The core | Two wrong answers after `recover --discard`, and a second bill after `index forget` | Six records with 42,157 requests, 328 faults and 728 published runs. The checker names 138 of the 229 promises, 47 of them by only a probe or two, and noticed six of six planted errors. |
| Clients and connectors | Eighteen, among them three losses with exit 0 in `deliver` and `extract` | 263 attempts to deliver 36 nights under kills and pauses, and 195 generated input files |
| The operator's tools | Six new ones, of which the worst was a repeated ticket that retired a later run. Five more came from leads. | 50 wipes, rollbacks and restores with five coordinators, and 38 races of `void` with a publication |

Each mended find has its file in [`bugs/`](bugs), and each open one is a [known issue](../docs/known-issues.md).

## On the fixes

Each group of fixes then had a tester of its own for about half an hour. All seven found something, and most found a bug that a fix had caused. What they mended had no further tester.

- [Lists, checksums and exclusions](checks-of-0.19.0-input.md)
- [The readers of CSV, JSON and Avro](checks-of-0.19.0-formats.md)
- [Exact cents and other values](checks-of-0.19.0-values.md)
- [Stale tables, numbers and claims](checks-of-0.19.0-stale.md)
- [Restores and projects](checks-of-0.19.0-restores.md)
- [Tickets, cancellations and access](checks-of-0.19.0-decisions.md)
- [Deliveries and served tables](checks-of-0.19.0-transfer.md)

## What the fixes cost the main job

A night of 10 million events ran once on each of three new local clusters, without reuse, on a quiet machine of 32 cores, in turn with 0.18.0. It took 2.02, 2.08 and 1.85 s at `50e3daa6`, against 2.06, 2.01 and 1.83.
So small a night shows only the fixed costs, and its rows were not compared in those runs.

## Leads that nobody has followed

- `SyncedMark` is written after an acknowledgement, and is not synced. So damage to an acknowledged last entry, together with a loss of power, could pass for a torn write.
- A correction without numbers that had lost its staged files before a recovery became `missing`, and blocked the readers of its sound night. It was seen once.
- Amendments of an index go by key, so a discarded key's next run may inherit them.
- A paused `deliver` may meet `idle_in_transaction_session_timeout`, and a standby's recovery conflict makes `extract` exit with 1.
- DuckDB as a reader of the served catalog is still untested, since its extension could not be installed.
