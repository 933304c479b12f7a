# A late write brought a retired run back, on a store that ignores `If-Match`

- **Found by** an independent tester (a model).
- **How it showed.** After a move of the warehouse, the write that gave a manifest its new addresses stalled. The night was retired, and the write then replaced its marker until the next collection.
- **Cause.** `S3Warehouse.rewrite` rests on `If-Match`, and only placeholders probed for it.
- **Fix.** The collector probes before it rewrites a manifest, and leaves it as it is on such a store. Reckon itself finds the files in their new place either way.
- **What remains.** `publish` also rewrites a manifest, if an earlier leader's write has landed after the run lost its files and was made again. It does so on any store, since the night would otherwise stay unreadable. If that write too stalls until after a retirement, on such a store, the manifest names deleted files until the next collection. Another tester has shown that on real processes, where it lasted less than 20 s.
- **Why it remains in 0.20.0.** Such a store can carry out any overwriting request at any time, so only a design without one would do. Four were weighed on paper, and none was built:
  - To leave the manifest as it is makes a committed night `missing` for good, though its files are there.
  - To delete it and create it again lets a late deletion take the good manifest or the marker.
  - To put the new files under the old names needs the same bytes, and a task that runs again promises only the same rows.
  - To keep the new list in a record beside it costs every read of a manifest one more request, on all stores. Other programs would then meet missing files for good, and not for seconds.
- **Cost.** Two more requests for each moved manifest. On such a store, other programs that follow a moved manifest find the former addresses.
- **Tests.** `S3WarehouseTest.noManifestOfACopyIsRewrittenWhereALateWriteCouldReplaceItsMarker`. For what remains, `KnownWarehouseLimitsTest.lateRewriteOfARunThatWasMadeAgainLeavesItsMarkerWithoutIfMatch` is expected to fail.
