# Two flipped bits in a page's header could change what a scan read

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** By reading: two bits turn one valid encoding into another.

**Cause.** Parquet's checksum of a page leaves out its header, and scans do not read Reckon's own files whole.

**Fix.** Each column chunk's metadata in the footer, whose checksum is pinned, has the checksums of its headers.

**Cost.** 30 to 40 bytes a column chunk.

**Earlier files** lack them, so since 0.13.0 a scan compares those with the checksum of the whole file (`UnseenChangesTest`). That costs a read of all their columns, and of all blocks of old claims. Nothing can show damage that a file of 0.1.0 had before it got its checksum.

**Test.** `DamagedOutputTest.noFlippedBit...`, which now also flips each pair of bits in a byte.
