# `s3://b//in` passed the root `s3://b/in`

**Found by** an independent tester (a model).

**How it showed.** A run published objects under `s3://b//in` and `s3://b/./in`, which are other prefixes on S3.

**Cause.** The check normalised the address as a file's path, while the store took it literally.

**Fix.** The input must lie under one root by both readings.

**Test.** `InputRootsTest.aPrefixHoldsWholeNamesOfOneBucketAndNeverTheStaging`.
