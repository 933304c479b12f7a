# A repeat was refused though its run had read every value

**Found by** an independent tester (a model), before any release.

**How it showed.** After an equal upload with SSE-KMS, even the key of a `SELECT *` could not be compared.

**Cause.** [The new comparison](repeat-passes-unread-change.md) needed an ETag for any unread byte, also those of no column.

**Fix.** A Parquet file needs none if the run read its footer and all of its columns.

**Test.** `BucketInputTest.anObjectOfWhichEveryValueWasReadNeedsNoETag`.
