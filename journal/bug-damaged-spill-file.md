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
