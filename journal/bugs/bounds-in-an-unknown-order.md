# Row groups were skipped by bounds in an unknown order

- **Found by** an independent tester (a model), with a patched file. No writer of such an order is known.
- **Cause.** `Footer` stopped before `column_orders`. Without TYPE_ORDER there, the format leaves `min_value` and `max_value` undefined.
- **Fix.** A leaf's bounds count only with TYPE_ORDER. A file without the list is read whole, which costs time and never a row.
- **What stays.** `reckon reference` leaves Parquet to DuckDB, whose reader we did not change.
- **Test.** `SkippingTest.boundsWithoutAKnownOrderRuleNothingOut`.
