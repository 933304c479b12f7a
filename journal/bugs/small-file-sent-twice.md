# A small file that was sent twice was billed twice

**Found by** an independent tester (a model).

**How it showed.** Two equal files of under ten rows, with unrelated names, both counted.

**Cause.** Reckon guessed that two depots had sent the same few fees.

**Fix.** Equal files with any row are refused, unless `--expect` lists them or the pipeline reads `filename`. Files without rows are never copies.

**Test.** `CopiesTest.equalFilesOfOneRowBothCountOnlyIfTheyAreListed`.
