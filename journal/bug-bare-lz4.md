# fastparquet's LZ4 was refused

**Found by** an independent tester (a model).

**How it showed.** A sound page could not be decompressed.

**Cause.** It writes a bare block under the codec number of Hadoop's frames.

**Fix.** The first four bytes tell the two apart: Hadoop's are a size within the page's, and a bare block's never are.

**Test.** `CodecsTest.fastparquetsLz4IsOneBareBlock`.
