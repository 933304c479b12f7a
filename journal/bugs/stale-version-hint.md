# A stale version hint gave an old snapshot

A review of the code found it. It was a lead.

**Cause.** No catalog updates the hint.

**Fix.** It counts only if it names the one latest version.

**Test.** `PinnedSnapshotCases.aCatalogSaysWhichVersionIsCurrent`.
