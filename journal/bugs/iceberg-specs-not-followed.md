# Iceberg: promoted dates, transforms of several columns, and what a catalog demands

- **Found by** an independent tester (a model), who read the specs.
- **Promoted dates.** After a DATE becomes a TIMESTAMP, old files keep bounds of four bytes, which count days. The library takes them for microseconds, so a filter skipped them all.
  Leaving out each column that is a DATE in an old schema lost on paper: schemas expire while their files stay. In format 3, `FileFilter` now also passes bounds that fit
  four bytes and match as days. We expected that to prune exactly, but under an upper limit old files still seem to lie in 1970, and are opened.
- **`source-ids`.** The library cannot parse it. `MetadataFile` hands it a transform of one column as it is, and one of several as an unknown one, even under a known name.
- **Catalogs.** Reckon read only `metadata-location`, and so showed rows that a catalog hides. It refuses server-side planning, a row filter and masks,
  and follows `uri` and `namespace-separator`. The token goes to the new address, so a step from HTTPS to HTTP is refused.
- **Tests.** `FileFilterTest`, `MetadataFileTest` and `RemoteCatalogTest`.
