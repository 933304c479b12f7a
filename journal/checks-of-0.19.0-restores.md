# A check of the fixes of restores and projects in 0.19.0

An independent tester (a model) read the fixes, and tried them on separate processes. Each story ran once.

## What held

- Release 0.18.0 billed outside and in three projects: one from 0, one that continued `INV`, and one from 5,000. After the upgrade all three billed on, one of them with its own token.
- A correction from before the move was refused until the printed `series separate` and `series advance` had been run, and then drew new numbers. So did the project's next night.
- That cluster's ledger was rebuilt, and then everything was restored from an older backup. The continued series and the separate one kept their rules in the rebuild, and after the restore the notes refused a night until its numbers were passed over.
- A night with a deadline waited for 50 s at a coordinator that had restarted without its store, and was published once the store was back.

The changed tests of the warehouse expect receipts without other runs' series. `WarehouseContract` asserts those series separately, and `HostileTextsTest` still compares the stored receipt whole.

## What was found or mended

- [Numbers repeated after a move and a restore without a backup.](bugs/numbers-repeated-after-a-move-without-a-backup.md)
- [`--allow-stale` covered a correction in a discarded turn.](bugs/allow-stale-covered-a-correction-in-a-discarded-turn.md)
- [The catalog told a project of another's table.](bugs/catalog-told-a-project-of-anothers-table.md)
- Seven gaps stay open. They are [known issues](../docs/known-issues.md#projects-and-restores), which `ProjectLimitsTest` shows.

## Leads that were not tried

- After a 412 the client submits with a new ticket, so a `cancel` between the two submissions may not end it.
- `recover` revokes the tokens only after the ledger is in step, so a waiting submission of a revoked token may get in between.
- `void` beside a continued series, and other seeds of `BackupStoriesTest`.
