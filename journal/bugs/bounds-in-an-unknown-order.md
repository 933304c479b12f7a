# Row groups were skipped by bounds in an unknown order

- **Found by** an independent tester (a model), with a patched file. No writer of such an order is known.
- **Cause.** `Footer` stopped before `column_orders`. Without TYPE_ORDER there, the format leaves `min_value` and `max_value` undefined.
- **Fix.** A leaf's bounds count only with TYPE_ORDER. A file without the list is read whole, which costs time and never a row.
- **The reference** lost the same row in 0.16.0, since it leaves plain Parquet to DuckDB. It now reads a file with such bounds through Reckon's reader (`ReferenceBoundsTest`).
- **Test.** `SkippingTest.boundsWithoutAKnownOrderRuleNothingOut`.
