# A served night had no rows in pyiceberg unless `run_key` was selected

- **Found by** an independent tester (a model).
- **How it showed.** The manual's filter with `selected_fields=('total',)` gave no rows and no error.
- **Cause.** The files lacked the column, and only their partitions had the key. pyiceberg 0.11 fills such a column in if it is selected, and otherwise filters it as NULL.
- **Fix.** Readers get [copies that have the column](../iceberg-catalog.md#the-key-is-in-the-files). Namespaces of earlier releases are renewed with their snapshots.
- **Cost.** Served tables take their space twice, and readers wait until the leader has copied a new night.
- **Test.** `PartitionedCases.aFilterOnTheKeyNeedsNotSelectItAndPartitionsMayHaveAnyNames`, and three cases of copies in `NamespacesTest`.
