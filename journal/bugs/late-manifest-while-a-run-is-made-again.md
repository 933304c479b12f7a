# A late manifest named lost files while its run was made again

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** On S3, an old leader's write landed after the files were lost. Direct readers failed until the run had been made again.

**Cause.** The manifest's place was still free.

**Fix.** Before a run is made again, the marker of no run takes that place. Readers pass over it as over any marker. A whole run or a void marker replaces it by a conditional write.

**Left.** A write can land before any leader has seen the loss. That is the same as a deletion just after publication.

**Test.** `S3WarehouseTest.noManifestNamesLostFiles...`, `RestoresTest.onS3ALateWrite...`.
