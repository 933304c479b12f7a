# A table with Snappy manifests could not be read

**Found by** an independent tester (a model).

**How it showed.** The run failed with "Unrecognized codec: snappy".

**Cause.** Avro's codec needs a native library that Reckon does not ship.

**Fix.** `SnappyBlocks` registers the decompressor of aircompressor with Avro.

**Test.** `ScanCases.manifestsInEveryCodec`.
