# A night that was retired during a backup was billed again

**Found by** an independent tester (a model).

**How it showed.** A backup on S3 copied `PREFIX.data/`, Monday was retired, and the backup copied `PREFIX/`. After the restore Monday was void, its claims
no longer counted, and a shipment that came again was billed a second time. A retired correction let the night that it had replaced come back.

**Cause.** The copy had the marker in the manifest's place, but not the tombstone among the records. Readers of the warehouse passed over all markers,
and `Manifest.bars` took any marker of a run for the wish to make it void.

**Fix.** Only a void marker bars a run. A retired run's marker without its tombstone is read as a retirement that has begun, so the ledger learns the run
as retiring, and the usual chore writes the tombstone and deletes the files. That also covers a marker whose run the logbook lacks altogether:
it used to be invisible, with its numbers, and now shows that the logbook is cut.

**Cost.** None. The markers were read before, and dropped.

**Test.** `PartialBackupsTest`, and `BackupStoriesTest` on S3.
