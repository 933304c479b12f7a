# A flipped bit in a manifest without checksums

**Found by** an independent tester (a model).

**How it showed.** One bit in a file's `table` took a night out of a roll-up. One bit in a claimed day let a rebuilt ledger bill that day again.

**Cause.** Manifests up to format 4 have no checksum, and nothing compared them with their other copies.

**Fix.** Such a manifest is damaged unless its files are of exactly the tables in its receipt, which is the ledger's list. The check is where manifests are parsed, so it serves roll-ups, `output`, `diff` and the catalog alike.
A recovery stops if the receipt of a run that it must learn equals none of the logbook's entries of the same commit.

**Limits.** Format 1 has neither a list of tables nor an entry. The marker of a retired run is not compared, since its receipt may come from the ledger.

**Test.** `StoredWarehouseTest.aManifestWithoutChecksumsMustHaveFilesOfExactlyItsTables` and `OldManifestsTest`.
