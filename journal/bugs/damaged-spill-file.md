# A flipped bit in a spilled file changed published amounts

- **Found by** an independent tester (a model).
- **How it showed.** One bit was flipped in a worker's `scratch/tasks/slot-N/duckdb` during a window over 2.5 million rows. Thousands of amounts were published wrong, with exit 0.
- **Cause.** DuckDB's temporary files have no checksum. Reckon's own have one, and digests cover only what tasks exchange.
- **Fix.** Every database that may spill encrypts its temporary files with AES-GCM, whose tag is verified at each read. A wrong tag is a transient error, so the task runs again.
- **Test.** `DatabaseTest.aFlippedBitInSpilledRowsFailsTheAttemptAndNotTheRun`

## What was tried, and the cost

- `temp_file_encryption` alone is refused: the Java build has only mbedTLS, which DuckDB treats as read-only because its random numbers are weak. Its error names `force_mbedtls_unsafe`. Only the tag matters here, not secrecy, so that is set.
- OpenSSL's faster cipher comes with the `httpfs` extension, which is not in the driver and would have to be downloaded on every worker.
- A file system of our own with a CRC would be nearly free, but the C API can only use file systems, and cannot register one.

One thread, 150 MB of memory, a table of 8 million rows that spills 215 to 270 MB, one run each on a busy machine: writing took 2.0 s and now 5.5 s, reading 0.4 s and now 9.3 s. That is about a minute for each gigabyte. Tasks that do not spill in DuckDB pay nothing.

## Damaged lengths

A damaged length was suspected to pass for bad data of the user. A developer (a model) flipped bits in the first 45 bytes of DuckDB's
compressed files, and in the 16 bytes of lengths that open a file of one large block, and cut files short. No failure was put down to the data: each was a
wrong tag or an `IO Error`, and both are transient. The length of a compressed block is under the tag. Other flips changed nothing, but for one.

A block of over 256 KiB, such as one long text, has a file of its own. Its second number is the size of the block's header, which is 8, and no tag covers it. If
that one bit flips, it is 0, which DuckDB accepts, and the block's values come back shifted by 8 bytes without an error. `SpillHeaderTest` shows it.

At first no way to close it was found. DuckDB reads and deletes the file within one call; no setting keeps large blocks from spilling or changes that number; and neither C API of
this version can register a file system.

A later developer (a model) kept the file alive instead. `SpilledBlocks` looks into the folder five times a second and gives each such file a second hard link. Once DuckDB has
deleted its own, the number is read through that link, before any further rows or any error leave the query. A 0 is a transient error, so the task runs again.
A file that lives for less than a fifth of a second can be missed, but is read from the page cache. A disk that takes no hard links stays unguarded.

Cost: one sleeping thread for each open database, and a `stat` of each large spilled block whenever the folder changes. Open files would have served too, but there can be thousands.

Since windows and large aggregates are [split by key](groups-that-do-not-fit-together.md) in Reckon's own scratch files, DuckDB spills mostly for one large key.
