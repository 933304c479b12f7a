# A file that arrived during admission was claimed and not billed

**Found by** an independent tester (a model).

**How it showed.** A pipeline read `events/*.csv` twice with different options. It billed 20 shipments and claimed 50, and `--expect` passed.

**Cause.** Each source listed the store for itself, and the list of expected files was compared with the union of all sources.

**Fix.** All sources share [one listing](../one-listing.md).

**Test.** `RunListingTest.aFileThatArrivesBetweenTwoSourcesIsLeftOutOfBoth`.
