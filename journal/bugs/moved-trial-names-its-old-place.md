# A trial named its old place after the warehouse was moved

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** `output` in its status was the former path. On S3 its files were looked for in the former bucket.

**Cause.** The ledger and the trial's manifest store whole addresses.

**Fix.** Both are resolved against the present address, as those of published runs are.

**Test.** `WarehouseIdentityTest.aTrialMovesWithItsWarehouse`, in a folder only.
