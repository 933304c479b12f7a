# fastparquet's LZ4 was refused

**Found by** an independent tester (a model).

**How it showed.** A sound page could not be decompressed.

**Cause.** It writes a bare block under the codec number of Hadoop's frames.

**Fix.** The first four bytes tell the two apart: Hadoop's are a size within the page's, and a bare block's never are.

**Test.** `CodecsTest.fastparquetsLz4IsOneBareBlock`. For 0.15.0, a real cluster also read files of 1, 7 and 300,000 rows that fastparquet 2025.12 wrote with `LZ4` and `LZ4_RAW`, and had the right sums.
