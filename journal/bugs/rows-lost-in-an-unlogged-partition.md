# Delivered rows were lost in an unlogged partition

- **Found by** an independent tester (a model).
- **How it showed.** PostgreSQL crashed after a delivery. The rows were gone, and their record was not.
- **Cause.** Only the named table was tested for being logged.
- **Fix.** Every table of `pg_partition_tree` is.
- **Cost.** A table with an unlogged or foreign partition is refused, even if no row would go there.
- **Test.** `PostgresRecordsTest.everyPartitionMustBeLogged`.
