# An extract mixed two moments

- **Found by** an independent tester (a model).
- **How it showed.** Three scenes gave a state that the database never had: a materialized view that was being refreshed, a table that a function reads and that was truncated, and a partition that was attached during the copy.
- **Cause.** PostgreSQL finds files and partitions in its newest catalog, and `LOCK` reaches neither materialized views nor a function's tables, nor stops an attachment.
- **Fix.** `Snapshot` [compares the two catalogs](../extract.md#one-true-state) for all that was read, and the extract starts again. That also covers tables that are swapped by name, and inheritance.
- **Cost.** Views are computed without parallel workers, and a restart copies everything again. Neither was timed.
- **Test.** `ExtractTest.aChangeThatNoSnapshotHidesMakesItStartAgain` and `aViewThatIsBeingRefreshedComesWithTheTablesOfItsTime`.
