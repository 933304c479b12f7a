# A declared column of `published/` vanished if no night had it

- **Found by** an independent tester (a model), in 0.14.0.
- **How it showed.** A pipeline that reads its own table gained `fee_id`, and declared it. In `NOT EXISTS (... WHERE fee_id = f.fee_id)` the name then meant the outer table's, and no fee was billed. An `ANTI JOIN` was refused for good.
- **Cause.** Once there was a file, `columns` only ordered and retyped the stored columns.
- **Fix.** `DeclaredOrder` adds the others, in the engine and the reference. Like any column that a file lacks, they are NULL with `union_by_name`, and an error if they are read without it.
- **Cost.** A star over a reader that declares a column which the table never had now meets that column, as it did on the first night.
- **Tests.** `ColumnOrderTest.aDeclaredColumnIsThereBeforeAnyNightHasIt`, `ReferenceRunTest.aDeclaredColumnThatNoRunHasIsNullOrAnError`.
- **Later.** Another tester (a model) found that [a bare `NULL` kept its stored type](published-null-is-an-integer.md).
