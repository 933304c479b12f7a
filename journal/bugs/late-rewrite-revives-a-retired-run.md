# A late write brought a retired run back, on a store that ignores `If-Match`

- **Found by** an independent tester (a model).
- **How it showed.** After a move of the warehouse, the write that gave a manifest its new addresses stalled. The night was retired, and the write then replaced its marker until the next collection.
- **Cause.** `S3Warehouse.rewrite` rests on `If-Match`, and only placeholders probed for it.
- **Fix.** The collector probes before it rewrites a manifest, and leaves it as it is on such a store. Reckon itself finds the files in their new place either way.
- **What remains.** `publish` also rewrites a manifest, if an earlier leader's write has landed after the run lost its files and was made again. It does so on any store, since the night would otherwise stay unreadable. If that write too stalls until after a retirement, on such a store, the manifest names deleted files until the next collection. Another tester has shown that on real processes, where it lasted less than 20 s.
- **Cost.** Two more requests for each moved manifest. On such a store, other programs that follow a moved manifest find the former addresses.
- **Tests.** `S3WarehouseTest.noManifestOfACopyIsRewrittenWhereALateWriteCouldReplaceItsMarker`. For what remains, `KnownWarehouseLimitsTest.lateRewriteOfARunThatWasMadeAgainLeavesItsMarkerWithoutIfMatch` is expected to fail.
