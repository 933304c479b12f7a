# A long listing on MinIO lost whole depots

**Found by** an independent tester (a model).

**How it showed.** A night of 5,200 files in folders such as `kiel` and `kiel-nord` was published without 945 of them. No fault was needed.

**Cause.** After three pages, a listing was cut into ranges that each started after a key. Around such folders MinIO answers that request in order, but incompletely.

**Fix.** A prefix is listed by its continuation tokens alone, and `KeyRanges` is deleted. Of the other listings that start after a key, one has flat names and the other asks for each key that it misses.

**Test.** `BucketInputTest.aLongListingHasEveryFolderWhoseNameExtendsAnothers`, on a real MinIO. The deleted test used a model of a store, which had no such fault.

**Cost.** One prefix takes a request for each 1,000 files, one after another, where up to 16 ran at once. Since 0.17.0 it is [cut into prefixes](../reading-a-bucket.md#the-listing).
