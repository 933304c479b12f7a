# Comparing possible copies on S3 fails now and then (open)

- **Found by** a developer (a model), on rerunning the case of a copy with another ETag.
- **How it showed.** With `a.csv` and an equal `a (1).csv` of 17 MB in a bucket, 5 of 24 runs ended with `internal error: java.util.ConcurrentModificationException` or `NoSuchElementException`, and the others with the right refusal. None was published. A night with such names and other bytes takes the same path, and was not tried.
- **Cause.** From reading: `Inspection.examine` digests files on several threads, and the objects that `BucketStore.open` gives may share one `Window` of fetches, which is for one thread.
- **Fix.** None yet. Try a window for each file.
- **Test.** None yet.
