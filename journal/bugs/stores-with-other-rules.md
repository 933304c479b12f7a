# Directory buckets and Google's gzip could not be read

**Found by** an independent tester (a model), from the stores' manuals. Both were shown and mended against mocks only.

| Store | How it showed | Fix | Test |
|---|---|---|---|
| A directory bucket lists only prefixes that end in a slash | No path could be read | After a 400, the folder is listed by tokens and filtered. A warehouse in a bucket whose name ends in `--x-s3` is refused, since it needs ordered listings and MD5. | `WideListingTest.aDirectoryBucketIsListedFromTheLastSlash` |
| Google unpacks an object with `Content-Encoding: gzip`, and then ignores the range | Twelve tries, and "the answer does not have bytes=0-N" | Each read of a range accepts gzip. The header is not signed. | `ConnectionsTest.everyReadOfARangeAcceptsGzipWithoutSigningThat` |

**Cost.** In a directory bucket, `events/*.csv` lists all that lies beside `events` too.
