# A namespace vanished at a restore without a word

**Found by** an independent tester (a model).

**How it showed.** A namespace was created after the last backup, and no night followed. The restored warehouse passed for the current one, and readers no longer found their tables.

**Cause.** An older copy is known by its logbook alone, and creating a namespace wrote no entry.

**Fix.** It now writes an empty entry, which the ledger notes before the command is answered. Such a restore then needs `recover --accept-loss` like any other that loses something, and
that says to create namespaces again. Keeping the definitions in the ledger too would bring them back unasked, but takes a new stored format for what one command makes again.

**Cost.** Nights wait for that recovery. A namespace that was dropped after the backup comes back unnoticed, which loses nothing.

**Test.** `WarehouseIdentityTest.aRestoreThatLosesANamespace...`.
