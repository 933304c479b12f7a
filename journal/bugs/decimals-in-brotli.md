# Some decimals failed only in Brotli

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** A `DECIMAL(12,2)` from pyarrow in `BYTE_STREAM_SPLIT` failed its run in Brotli, and was read in zstd.
A trial of 23 types in every encoding that pyarrow writes, with both versions of pages, added that any decimal of over 38 digits failed in Brotli too.

**Cause.** Our reader lacked Brotli, so such columns went to DuckDB. That joins split streams only for numbers of four or eight bytes, and rounds wide decimals.

**Fix.** `Codecs` decodes Brotli with Google's `org.brotli:dec`, so the codec no longer decides who reads a column. It is plain Java, where `brotli4j` needs a native library for each platform.

**Cost.** One more library. A query over 1.5 million rows took 0.9 to 1.5 s, and 0.95 to 1.8 s in 0.14.0, in three alternating runs at each of four levels.

**Still open.** In any codec, DuckDB reads nested columns, UUIDs, half floats and bytes of a fixed length. So those fail if they are split and of a fixed length, as a list of decimals is.
These are 10 of the trial's 178 files. A fix needs a reader of nested columns, or a copy of the file with rewritten pages and footer. Neither was tried.

**Tests.** `ParquetScanTest.readsSplitAndWideDecimalsInBrotli`, and `KnownInputIssuesTest.valuesOfAFixedLengthAreReadFromSplitStreams` for the open part.
Its two files are from pyarrow, with `column_encoding` and no dictionary.
