# The list of a night's claims was never synced

An independent tester (a model) found it. A trace showed no sync of the folder after `_files` was linked into it. A power
loss could take the name, and later nights were then refused.

**Cause.** `FolderRecords.link` synced from `.reckon` upwards, but a record's name may have folders in it.

**Fix.** It syncs from the record's own folder upwards.

**Test.** `FolderWarehouseTest.everyNewNameOfANightAndItsClaimsIsSynced`.
