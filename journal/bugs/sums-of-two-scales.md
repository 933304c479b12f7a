# Sums of two scales could not be read together

**Found by** an independent tester (a model), as a lead.

**How it showed.** One night published `sum(amount)` and the next `sum(amount * 1.1)`. Every reader of both failed, whatever it declared.

**Cause.** The sums are `DECIMAL(38,2)` and `DECIMAL(38,3)`. A type for all values of both would have 39 digits, so `Widening` found none.

**Fix.** A decimal of 38 digits takes any exact number of no greater scale, value by value. One that does not fit fails the run with its file and column.
The first version left that to DuckDB's cast, whose error named a lambda's parameter in place of the column. `Conversion` now tests it.

Letting only `columns` decide was rejected, since input files have no such option and nothing is lost without it.

**Cost.** A reader whose filter rules out all nights of the finer scale now gets that scale too, as it does with narrower decimals.

**Tests.** `ChangedTablesTest.sumsOfDifferentScalesAreReadTogether`, and in `DifferingColumnsTest`, `rescaledColumnsAreWidenedWithoutLoss` and `aDecimalWithoutRoomForAnotherFilesScaleIsRefused`.
