# Two catalog tables in one folder were read as one

An independent tester (a model) found it. A run got the first one's rows twice.

**Cause.** Tables were pinned by their metadata folder.

**Fix.** They are pinned by catalog and name. The record of the input keeps that, in format 2.

**Test.** `PinnedSnapshotCases.twoTablesOfOneFolderStayApartAndARepeatAsksNoCatalog`.
