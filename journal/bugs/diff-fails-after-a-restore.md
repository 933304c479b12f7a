# A repeated `diff` failed for a day after a restore

**Found by** an independent tester (a model), whose script was lost.

**How it showed.** After the coordinators' disks were restored and recovered, `diff` said that the files of `diff-…` were gone, each time.

**Cause.** A comparison is a trial whose key follows from the question. It had expired after the backup, and its files were collected. The restored ledger knew it again, so no new one was started.
Our first guess, that a restore alone does it, was wrong: comparisons from before and after the backup both worked.

**Fix.** A comparison without files is expired and made again, and the list of comparisons passes over it.

**Test.** `DifferencesTest.aComparisonWhoseFilesAreGoneIsMadeAgain`.
