# An Avro file of one large block was never planned, or was called damaged

**Found by** an independent tester (a model).

**How it showed.** A file as Polars writes it kept its run in planning. If the block was beyond the heap, the sender was blamed.

**Cause.** The library seeks a marker byte by byte and to the file's end, and each byte was a system call. Every exception of the library was taken for damage, even one that wrapped a lack of memory.

**Fix.** The marker is sought in a buffer, and only within the piece. A block of over 4 MiB or 200,000 records gives no sample. A block that is too large to unpack fails as a lack of memory.

**Cost.** One task reads such a block, and holds it whole. Its file is planned without a sample. A later piece reads up to 64 KiB twice.

**Test.** `AvroScanTest.oneLargeBlockIsReadOnceAndGivesNoSample`. The message for a block beyond the heap was checked only on a real worker, and has no test.
