# A correction left old rows in its target

- **Found by** an independent tester (a model).
- **How it showed.** `--old-rows delete` exited 0 and left the wrong night in a table that the correction no longer had. In PostgreSQL that table lay in another schema of the search path, or was spelt in another case. In a lake, none of the tables that were written had a record of the old run.
- **Cause.** Each target guessed the old tables from the records beside the tables that it wrote, and names were compared in three ways.
- **Fix.** The cluster names every version's tables, and the target adds all that have a record. Names are resolved to tables once, and [`Changes`](../deliver.md#one-plan-for-both-targets) empties all but those that `--table` leaves out. A repeat deletes what an earlier release left.
- **Cost.** A deletion in a lake loads every table of the namespace.
- **Test.** `PostgresRecordsTest.oldRowsGoFromTablesOfAnotherSchemaOrSpelling`, `LakeTargetTest.oldRowsGoFromATableThatThePipelineOrTheLakeHasRenamed`, and `DeliveredChainsTest`.
