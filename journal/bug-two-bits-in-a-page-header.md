# Two flipped bits in a page's header could change what a scan read

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** By reading: two bits turn one valid encoding into another.

**Cause.** Parquet's checksum of a page leaves out its header, and scans do not read Reckon's own files whole.

**Fix.** Each column chunk's metadata in the footer, whose checksum is pinned, has the checksums of its headers.

**Cost.** 30 to 40 bytes a column chunk.

**Left.** Files of earlier releases lack them, so only the check of every byte finds such damage there. Nothing can show damage that a file of 0.1.0 had before it got its checksum.

**Test.** `DamagedOutputTest.noFlippedBit...`, which now also flips each pair of bits in a byte.
