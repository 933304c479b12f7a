# pyiceberg misfilters nights from before a change of columns

This is open. The fault is in pyiceberg 0.11.1.

- **Found by** an independent tester (a model), as two leads.
- **How it shows.** `x != 5` returns the rows of a night that lacks `x`. `d < 50000.00` fails on a night in which `d` is a `DECIMAL(4,2)`.
- **Cause.** pyiceberg binds a filter to each file's own columns. For a missing one it computes `None != 5` in Python, and it casts a constant to the file's type.
- **Why it is not our metadata.** A table that Spark wrote, with the same added and widened columns and with full statistics, gave the same rows and the same error. `NOT IN` returns NULLs there even without a change of columns.
- **What lost.** Refusing each table that has gained a column would take the most ordinary change away from Spark too. Bounds in the manifests would spare only the filters that rule a whole file out.
- **Test.** `ServedTypesCases.pyicebergFiltersOlderNightsAsSparkDoes` is expected to fail, and asserts Spark's answers and the way round.
