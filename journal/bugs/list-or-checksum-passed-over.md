# A list above the search, and the shorter of two checksums, were passed over

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** A cut file was billed beside `night.sha256`, if that lay above `in/` and the path was `in/*.csv`. A stale file was billed beside its correction's `a.csv.md5`, while it still matched `SHA256SUMS`.

**Cause.** The folders above a search were only asked for four names. A file had one checksum from the listing to the stored verdict.

**Fix.** Each folder above is listed, without its subfolders, once for all searches of a source. A file's checksums travel as one text, and one reading takes them all. Those beside its copies on other workers count too.

Our first version gave every search all checksums of the folder. A thousand files that are named one by one, each with its `ulm.md5`, would have read a million. So above a search, a checksum that is named after a data file beside it is only that file's.
It also listed a folder again that another path's listing had covered, which `BucketInputTest` counted.

**Cost.** In a bucket, one request for each folder above takes the place of five, and eight more are saved. But a folder with many files of its own takes one for each thousand: `rates.csv` beside 86,400 files takes 88, in turn.
Each search reads every list above it, so years of daily lists are read again for each folder that a filter leaves. `--exclude` ends that. A second kind of checksum costs its hash. None of this was timed. The files that a search finds get no further work.

**Test.** `LeftOutTest.aListAboveTheSearchCountsUnderAnyOfItsNames` and `aFileMustHaveEachOfItsChecksums`
