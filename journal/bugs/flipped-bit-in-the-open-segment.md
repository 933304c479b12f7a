# A flipped bit in the open log segment dropped acknowledged entries

**Who found it.** A reviewer of the failures in CI (a model).

**How it showed.** A lone coordinator came back with 7 of 20 entries, voted, and set nothing aside.

**Cause.** `DamagedLog` took anything unreadable in the open segment for a write that a crash had cut.

**Fix.** `SegmentTail` tells the two apart. A cut write lacks its checksum, and no whole entry follows it. Either kind is copied to `damaged-*`. Damage also leaves a mark in the folder, so that the member counts as one that has lost its log until it votes again. The mark is a file because the library cuts the segment at the start, and a second start would see nothing. A lone coordinator with such damage now waits for `coordinator recover`.

One case cannot be told from a cut write in the library's format: a bit that makes the length of the very last entry larger. That member counts as an old disk, as every restarted one does.

**Test.** `DamagedFolderTest.loneMemberThatLostAnAcknowledgedEntryWaitsForARecovery`, and `ReplicatedLedgerTest.tornTailOfTheLogIsCutOff` for the other direction.
