# JSON was refused if `columns` declared a folder's key

**Found by** an independent tester (a model).

**How it showed.** Spark's `day=2027-01-04/` failed with a false cause, and the advice made every day NULL.

**Cause.** The NULL of the absent key was compared with the folder's value.

**Fix.** A record that lacks the key has the folder's value, in scans, samples and the reference. One that has another value, or an explicit `null`, still fails.
Leaving the column out of a file's layout if its start lacks the key would have been shorter, but a later record's other value would have gone unseen.

**Cost.** None.

**Test.** `JsonScanTest.aRecordWithoutItsFoldersKeyHasTheFoldersValue`
