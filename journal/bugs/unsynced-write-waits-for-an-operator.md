# After a loss of power in a large write, the cluster waited for an operator

- **Found by** an independent tester (a model).
- **How it showed.** All coordinators lost power while they wrote an entry of several pages. Its last page had arrived, and an earlier one had not. Each member then said that it had lost entries.
- **Cause.** [`SegmentTail`](flipped-bit-in-the-open-segment.md) took a write for unfinished only if its checksum was missing, as if a disk stored pages in order.
- **Fix.** Each member notes the index that it has applied, which it has also synced, in the file `synced`. An unreadable entry beyond that is torn if a sector still has its zeros and a later one does not. Any other tail is judged as before, and so is a folder without the file.
- **What lost, on paper.** Zeros alone would pass a wiped page in the middle of the log. The note alone would pass a flipped bit that a follower has acknowledged and not yet applied. Syncing the note would add a sync to each commit.
- **Cost.** One small write for each entry, without a sync. The note can be some seconds old after a loss of power. If the disk has also zeroed a synced sector of those seconds, that member counts as an old disk, and not as a lost one.
- **Since 0.20.0** the note [is synced](acknowledged-entry-passes-for-a-torn-write.md), because that cost lost an acknowledged night.
- **Tests.** `DamagedFolderTest.aPageThatIsMissingNeedsAnOperatorOnlyIfItWasSynced`.
