# One bit of a Parquet footer multiplied amounts or hid rows

- **Found by** a developer (a model), who flipped each of the 4,288 bits of a footer by pyarrow, and scanned with and without a filter.
- **How it showed.** Three bits gave a decimal another scale, so 12.50 was 1.250. Seven narrowed a row group's bounds, so a filter lost its rows.
- **Cause.** No checksum covers a footer. Writers give both facts twice, in an old field and a new one, and only the new one was read.
- **Fix.** Two scales that differ fail the run, by file and column. Bounds that differ rule nothing out, so the group is read. All ten bits are now refused or harmless.
- **Cost.** Row groups of text whose old bounds were ordered by signed bytes are no longer skipped.
- **What stays.** Of the 23 bits that still change something, 22 give a column another type, such as a wider decimal, a BLOB or a timestamp with a zone or in another unit, and one gives other values.
  Most make the footer of another sound file: the zone of a timestamp is one bit, stored once. The same holds for bounds that a writer gives only once, since
  checking those means reading the groups that they are there to skip. A timestamp's unit is often given twice too, and is not compared: we could not rule out that sound writers differ there.
- **Tests.** `DamagedParquetTest.aFlippedBitInOneOfADecimalsTwoScalesIsRefused`, `SkippingTest.boundsThatTheFooterContradictsRuleNothingOut`.
