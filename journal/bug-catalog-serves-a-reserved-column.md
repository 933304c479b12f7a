# The catalog served a column that Iceberg reserves

- **Found by** an independent tester (a model).
- **How it showed.** With `filename AS _file`, Spark's `SELECT *` failed, and `status` listed no refusal.
- **Cause.** `Fields` refused only `run_key`.
- **Fix.** It also refuses the names in the library's `MetadataColumns`. A struct's field may still have one.
- **Cost.** pyiceberg could read such a table, and is now refused too.
- **Tests.** `NamespacesTest.refusesAColumnThatIcebergReservesButNoSuchField`, and two rows of `ServedTypesCases` with both readers.
