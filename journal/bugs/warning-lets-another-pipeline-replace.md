# A replacement hid another pipeline's run that had a warning of the same name

An independent tester (a model) found it in 0.18.0. Fees replaced January's statements with exit 0, since both had `large_totals`.

**Cause.** The rows of a `WARN` check counted as a common table.

**Fix.** A run records which of its tables are warnings, and they tell nothing of its pipeline, for a replacement or for an index. It is enough that the new run knows, so earlier runs are guarded too.

**Cost.** One list in the run's record.

**Test.** `IndexRulesTest.aWarningOfTheSameNameMakesNoPipelinesAlike`.
