# A repeat delivered again after its table had moved

- **Found by** an independent tester (a model).
- **How it showed.** After `ALTER TABLE ... SET SCHEMA`, a repeat doubled every invoice.
- **Cause.** The record was sought only in the table's present schema, and the rows were never looked at.
- **Fix.** Records are sought on the whole search path, and follow a table that is no longer where they lie. A table that has rows with the run's key and no record is refused.
- **Cost.** Each delivery counts by `run_key`, which scans a table without an index. The role needs `SELECT` on that column.
- **Test.** `PostgresRecordsTest.aTableThatHasMovedIsNotFilledTwice` and `aRoleThatOnlyInsertsIsToldWhatItNeeds`.
