Superseded by [billing once by declaration](../billed-once.md).

# A month of published nights was billed twice

**Found by** an independent tester (a model).

**How it showed.** After a check that read one more table, new rates, a restore of S3 in parts, or any edit if its table had the name of the one that it read.

**Cause.** Published sources were known by a hash of their files' ETags, were ignored beside any input, and were taken for the pipeline's own by the table's name alone.

**Fix.** They are sources like any other, known by the keys of the runs that they cover. A table is the pipeline's own only if the path matches its key too.

**Test.** `DoubtsTest.aRollUpIsKnownByItsRunsWhateverItsTablesAndRates`.
