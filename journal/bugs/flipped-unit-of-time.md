# One bit of a footer changed a timestamp's unit

**Found by** flipping each bit of a footer.

**How it showed.** Microseconds were read as nanoseconds, so 2027 became 1970.

**Cause.** Most writers state the unit twice, and only one statement was read.

**Fix.** Two units that differ fail the run. Sound files of DuckDB 1.5, pyarrow (formats 1.0, 2.4 and 2.6), Polars and fastparquet pass, in four units, with and without a zone. Older writers were not tried. A unit that is stated once stays unchecked.

**Test.** `DamagedParquetTest.aFlippedBitInOneOfATimestampsTwoUnitsIsRefused`.
