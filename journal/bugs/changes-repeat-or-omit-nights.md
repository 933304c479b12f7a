# Spark's changes repeated or omitted nights

**Found by** an independent tester (a model).

**How it showed.** After the metadata was made again, the changes since a time had all old nights. After a replacement, the changes without a start lacked the standing ones.

**Cause.** A new history began with a snapshot without a parent, which readers take for the start of the table. And a snapshot after a cut listed only its new runs as added.

**Fix.** Each snapshot without a parent names an expired one, and lists all of its runs as added. Manifests leave the snapshot's id to the lists.

**Test.** `ServedNightsCases.anIncrementalReadFailsRatherThanSkipAReplacement`.

**What stays.** Changes without a start reach back only over the kept snapshots, as in any Iceberg table.
