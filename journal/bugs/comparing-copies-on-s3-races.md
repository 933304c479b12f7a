# Comparing possible copies on S3 failed now and then

- **Found by** a developer (a model), on rerunning the case of a copy with another ETag.
- **How it showed.** With `a.csv` and an equal `a (1).csv` of 17 MB in a bucket, 5 of 24 runs ended with `internal error: java.util.ConcurrentModificationException` or `NoSuchElementException`, and the others with the right refusal. None was published.
- **Cause.** All objects of one `BucketStore` shared a `Window` of fetches, which is for one thread. `Inspection` digests files on 32. Surveys and checks of published files share a store between threads too, and escaped only because they foresee nothing.
- **Fix.** Each file has its own window, unless a scan has asked for a store `forOneThread`. So a new caller is safe without knowing.
- **Test.** `BucketInputTest.filesThatAreComparedSideBySideShareNoWindow` releases eight threads into one store at once, 40 times, and met the exception on the old code. It also asserts that such a store has no shared window, which no timing can hide.
