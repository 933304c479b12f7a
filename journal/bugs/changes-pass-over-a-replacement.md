# Changes since a time passed over a replacement

An independent tester (a model) found it. Nights were missing.

**Cause.** Spark takes a snapshot without a parent for the first.

**Fix.** It gets a parent that no snapshot has.

**Test.** `NamespacesTest.readersSeeEachGapInTheHistory`.
