# A rebuild scanned a later Iceberg snapshot than its night

- **Found by** a developer (a model), from a tester's lead.
- **How it showed.** Once the table had changed, `index adopt --input` was refused for other input. If a restore had lost the night's record, `--unverified` claimed the ids 1, 3 and 4 for a night that had billed 1, 2 and 3.
- **Cause.** Snapshots are recalled by a request's key, and an adoption runs under a key of its own.
- **Fix.** A rebuild scans the metadata files in the night's record. Without that record or the night's tables, the ledger's digest must prove the present version, or a copy of the SQL must name the snapshot.
- **Test.** `LakeTest.Indexes.aNightIsRebuiltFromItsOwnSnapshot`
- **Cost.** After such a restore, edited SQL must name its snapshot even if the table has not changed.
- **Limit.** The night's metadata file is part of its input. If the table's upkeep has deleted it, the rebuild is refused as in 0.14.0, even if the snapshot lives on.
- **Still open**, found by an independent tester (a model). A rebuild opens the metadata file that the night read, so it fails once the table has rotated that away, even if the SQL names the live snapshot. 0.14.0 refuses it too. No fix was tried.
  `LakeTest.aNightIsNeitherRepeatedNorRebuiltOnceItsMetadataFileIsRotatedAway` is expected to fail.
