# An impossible date stopped a night with rejects

**Found by** an independent tester (a model), before any release.

**How it showed.** One `00/00/0000` in a sparse column failed the run. Conversely, dates below an empty head were still rejected.

**Cause.** [The first fix](doubtful-values-became-rejects.md) counted the texts in the file's head that look like dates, valid or not.

**Fix.** The count is gone. A value fails the run if it is a date in either order, and neither the file nor an option says which. `01/04/27` stays a reject, like any spelling that never fits without a format.

**Test.** `CsvDoubtsTest.aValueWithoutAMeaningStaysAReject`.
