# A rejected second header swapped the columns below it

**Found by** an independent tester (a model).

**How it showed.** Two exports were joined, the second with other columns. Under `store_rejects` its header was one reject, and its weights were billed as cents.

**Cause.** Only a line with exactly the names of the header, in another order, failed the run.

**Fix.** A bad line that shares two names with the header, or one among words alone, fails the run. So does a fitting line of which most fields are the header's names in other places.

**Test.** `CsvDoubtsTest.anotherHeaderIsNoMereReject` and `aRearrangedHeaderIsNoRecordOfTexts`.
