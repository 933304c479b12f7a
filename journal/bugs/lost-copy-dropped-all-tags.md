# Making a lost copy again dropped all tags of its namespace

- **Found by** an independent tester (a model).
- **How it showed.** One `.keyed` file was deleted. After `namespace list` it was back, and every earlier snapshot and pin was gone.
- **Cause.** A manifest lacks the length of a copy whose original was lost when it was written. For that rare case the whole history was begun anew, whichever copy had been made.
- **Fix.** The manifests of the mended runs are read. Only if a length differs are the manifests written again, with all their snapshots, as at an upgrade.
- **Found on the way.** Each such renewal lengthened the files' names, until they would have been too long.
- **Tests.** `NamespacesTest.aLostCopyIsMadeAgainWithinItsSnapshots` and `aManifestGetsTheLengthOfACopyThatIsMadeLateAndAllTagsStay`.
