# Output files and copies of objects rested unchecked on a worker's disk

- **Found by** a developer (a model), who listed a worker's scratch files after a flipped bit in a spill had changed amounts.
- **How it showed.** In tests, a bit flipped in an output file before its upload was published with a matching checksum, and one in the local copy of an object changed a list's value.
- **Cause.** An output file's checksum was taken from the disk. DuckDB wrote its tables to a draft first, and read nested columns of objects from a copy.
- **Fix.** A task sums the bytes of an output file on their way to the disk, and compares that with the stored file's checksum. DuckDB writes into a named pipe, so there is no draft. A copy keeps a checksum for each piece, and is read again when DuckDB has ended or failed. Each mismatch is a transient error.
- **What lost.** Reading the draft back and comparing rows: it misses the statistics in the footer, and any type that does not come back exactly would fail sound runs.
- **Limit.** A disk that gives wrong bytes to DuckDB or the upload, and right ones to the check, is not noticed.
- **Cost.** One more CRC32C over output, and one more read of each copy, mostly from the page cache. A worker's `--dir` must allow named pipes.
- **Tests.** `StoredFilesTest`, `BucketInputTest.aCopyThatTheLocalDiskDamagesFailsOnlyTheAttempt`
