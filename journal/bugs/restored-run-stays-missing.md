# A run stayed `missing` after it was restored

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** Its manifest was back, and `status` called it missing for ten minutes more.

**Cause.** The ledger keeps the last check's verdict, and a damaged run was checked every ten minutes. In a long history the audit is as rare.

**Fix.** The leader looks at the versions of a damaged run's files every few seconds, and has it checked when they change. In a long history it also looks at the 32 latest missing runs in each round.

**Test.** `WarehouseIdentityTest.aRunIsNoLongerMissing...`, `OldManifestsTest.aRunWhoseManifestDiffers...`.
