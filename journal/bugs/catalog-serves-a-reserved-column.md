# Spark fails on a served column that Iceberg reserves

This is open.

- **Found by** an independent tester (a model).
- **How it shows.** With `filename AS _file`, Spark's `SELECT *` fails, and `status` lists no refusal.
- **Cause.** Iceberg's Spark reader keeps seven names for its own columns.
- **What lost.** The catalog refused such tables. Another tester showed that this stops pyiceberg, which reads them rightly, until every night is replaced. Spark gave an error and no wrong row for each of the names, so the refusal was undone.
- **Test.** `ServedNightsCases.sparkReadsAColumnThatIcebergReserves` is expected to fail.
