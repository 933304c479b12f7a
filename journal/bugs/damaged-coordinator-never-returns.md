# A coordinator never caught up after a kill or one damaged file

**Found by** an independent tester (a model), in three forms: a kill as a snapshot arrived, a flipped bit in the open segment, and a
damaged snapshot or a lost first segment.

**How it showed.** The member refused every entry, spun, or ended at each start. The next restart of another stopped the ledger.

**Cause.** The check at a start compared segments with each other, and never with the snapshot. The library keeps an open segment that ends before its snapshot.

**Fix.** One rule before the library starts: keep the snapshots that match their checksums, and the whole segments that go on from the
latest without a gap. All else is set aside, and the member has an old disk. The three small files are checked too: the members against
their entry in the log, the term against the log's last, and the label for its fields.
A snapshot can also rot under a running leader, so the leader checks its own whenever it lets a member in, and takes a new one if need be.

**Cost.** Each start reads its two snapshots once more.

**Test.** `DamagedFolderTest`.
