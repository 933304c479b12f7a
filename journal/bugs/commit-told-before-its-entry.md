# A run that was reported `committed` could be lost

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** If most disks were lost before the logbook entry, the run was gone, though `status` and `cancel` had told its commit.

**Cause.** Only its numbers were withheld until the entry.

**Fix.** Until then it is shown as `running`, and `cancel` gets 503. See [recorded outcomes](../recorded-outcomes.md).

**Test.** `WarehouseIdentityTest.numbersAreNotShownUntilTheLogbookHasThem`.
