# No room for one night's copy stopped the readers of all nights

- **Found by** an independent tester (a model).
- **How it showed.** On a warehouse of 100 MiB the third night was published, and every reader of the namespace then got 503, also one that was pinned to the first night.
- **Cause.** A snapshot was written only once its copies were, and no reader may get an older snapshot.
- **Fix.** A copy's name and length follow from its original's footer, so the snapshot is written whether or not the copy can be. Only a query that needs the night's rows fails, for a missing file. `status` names the cause, and the upkeep tries again every 30 s.
- **What lost, on paper.** The snapshot before would silently lack a published night. The originals would give pyiceberg no rows for that night's key.
- **Cost.** A reader of the new night is told of a missing file, and not why it is missing.
- **Test.** `NamespacesTest.aNightWithoutRoomForItsCopyFailsOnlyItsOwnReadersAndOnlyUntilThereIsRoom`.
