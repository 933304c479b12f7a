# A worker on the former warehouse got work after a restore

**Found by** an independent tester (a model).

**How it showed.** After `recover --accept-loss` on a backup, one worker still had the former volume mounted. It wrote there, and every night failed.

**Cause.** Its gate looked for the name of the ledger's last entry. The former warehouse has an entry of that number too.

**Fix.** The gate reads the entry and compares its epoch.

**Test.** `WarehouseIdentityTest.olderOrEmptyWarehouseIsNamedAndTakesNothingUntilItIsBackOrGivenUp`.
