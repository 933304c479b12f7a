# Avro in Spark's legacy calendar was two days off

**Found by** an independent tester (a model).

**How it showed.** `0001-01-01` was read as 30 December 1 BC.

**Cause.** Only the Parquet reader looked at Spark's marks.

**Fix.** Both readers use `LegacyCalendar`. An instant before 1900 is refused if the file names no zone.

**Cost.** None for unmarked files. Early values of marked ones are rebased one by one.

**Test.** `AvroScanTest.sparksLegacyCalendarIsReadAsSparkShowsIt`. Its files have Spark's marks and counts, but Spark did not write them.
