# A late manifest replaced a void run's marker, on a store that ignores If-Match

- **How it showed.** It was a doubt from reading, and was staged through a proxy before MinIO that drops only `If-Match`. A committed run has lost its files, so a placeholder holds its place.
  Its manifest's write stalls, `void` puts the marker there, and the write lands. The run was then visible. `void` gives its numbers to the next run once the marker stands, so two runs would show them.
- **Cause.** On a free place, `If-None-Match` decides between manifest and marker, and that is probed. Over a placeholder only `If-Match` does.
- **Fix.** `holdPlace` first writes a probe with a version that no object has. If the store takes it, the place stays free, and the probed condition decides.
- **Not chosen: refusing such a store at every start.** It costs each worker a request, and stops a warehouse on which 0.16.0 ran, for a path that only lost files reach.
- **The price on such a store,** by reading: a late manifest may name lost files until the run is made again, as before placeholders. A late rewrite may bring back the manifest of a run that is retired, or void with
  its numbers kept, until the next collection. Neither repeats a number. A placeholder that an earlier release left there is not guarded.
- **Test.** `S3WarehouseTest.lateManifestLeavesTheMarkerThoughTheStoreIgnoresIfMatch`, which failed before the fix. It stages the warehouse's part, and no whole cluster.
