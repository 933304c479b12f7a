# A correction was refused in a lake table that is older than its `run_key`

- **Found by** an independent tester (a model).
- **How it showed.** Every `--old-rows delete` failed "as after a compaction".
- **Cause.** Iceberg's deletion by a filter fails if any file might match, and files from before the column have no bounds for it.
- **Fix.** `RunFiles` finds the files that certainly have only this run. If they have as many rows as were delivered, they are dropped by name.
- **Test.** `LakeTargetTest.aTableMayBeOlderThanItsRunKeyAndLieApartFromItsData`.
