# A queued run failed for a catalog that it no longer needed

An independent tester (a model) found it. Its table had been renamed.

**Cause.** The pin was found by the folder that the catalog named.

**Fix.** It is found by name, before any catalog is asked.

**Test.** `PinnedSnapshotCases.twoTablesOfOneFolderStayApartAndARepeatAsksNoCatalog`.
