# `iceberg_scan` cannot read the catalog that Reckon serves

- **Found by** an independent tester (a model).
- **How it shows.** One cluster reads another's namespace with `iceberg_scan(..., catalog = ...)`, and is told that an Avro file "is not a valid metadata file".
- **Cause.** The scan opens the answer's `metadata-location`. The catalog writes no metadata files, and names a manifest list there.
- **Still open.** The catalog would have to store a metadata file for each table and snapshot.
- **Test.** `NamespacesTest.theMetadataLocationHoldsTheTablesMetadata` is expected to fail. It looks at the file that the scan would open.
