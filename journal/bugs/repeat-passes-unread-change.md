# A repeated key passed a file that it could not compare

**Found by** a reviewer (a model), in the list of known issues.

**How it showed.** A Parquet object in an encrypted bucket was uploaded again with another value in a column that the pipeline does not read, and its key returned the old result.
So did any changed copy of a bucket's night in a folder. Conversely, an equal upload was called changed if the first had parts of 6, 5, 7 and 6 MiB.

**Cause.** A repeat passed unless the ETags proved a change. And only the first and the last part were asked for their size.

**Fix.** A repeat passes only if the file is proved equal: the run read all of it, or its bytes give the former ETag. Otherwise it "cannot be compared", and the refusal names `output`.
A scan asks for each part's size. The run's record gains a list of them where they are uneven, which 0.13.0 passes over.
Making a committed run again, and rebuilding claims, still refuse only a proved change, since nothing else could bring those back.

**Tests.** `BucketInputTest.anObjectWhoseETagCannotBeComputedNeverPassesForAnother` and `anObjectInUnevenPartsIsComparedWithAnyCopy`. A cluster on MinIO with SSE-KMS showed the bug in 0.13.0, and no longer does.

**Cost.** One request for each part of each Parquet object that a run opens, eight at once. A repeat after an equal upload to an encrypted bucket is refused (`UnseenChangesTest`).
Only fetching every byte each night would avoid both faults, and [that was tried](change-in-an-object-in-parts.md).
