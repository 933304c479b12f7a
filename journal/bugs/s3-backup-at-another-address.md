# A backup on S3 was of no use at another address

**Found by** an independent tester (a model).

**How it showed.** In another bucket every run lacked its files, and while the first bucket existed they were read from there.

**Cause.** Manifests hold whole addresses, which were taken as they were.

**Fix.** Reckon looks for a file by its run, table and name under its own prefix. Direct readers follow the addresses, so a recovery and
the first sweep of a leader rewrite each manifest that points elsewhere, once its files are all here. The format is the same.
On the way: a sweep deletes nothing of a run whose manifest names a file that is not there, since the name may be what is damaged.

**Test.** `S3WarehouseTest.copyAtAnotherAddressIsReadFromThereAndItsManifestsSaySo`, `.fileWhoseNameIsDamagedInItsManifestIsNoWaste`.
