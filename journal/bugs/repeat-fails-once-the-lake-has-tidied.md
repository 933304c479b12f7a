# A repeat exits with 3 for ever once the lake has tidied its metadata

- **Found by** an independent tester (a model).
- **How it shows.** A night reads a table with `write.metadata.delete-after-commit.enabled`. A few commits later, each repeat of its key exits with 3, though its snapshot lives.
- **Cause.** A run pins the name of the metadata file, and a repeat must open that file.
- **Still open.** The run's record would have to hold the ids of the snapshot and the schema, which is a new format.
- **Test.** `LakeTest.aNightIsNeitherRepeatedNorRebuiltOnceItsMetadataFileIsRotatedAway` is expected to fail.
