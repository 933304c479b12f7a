# A total was billed among credits, or with a late label

**Found by** an independent tester (a model), in 0.19.0.

**How it showed.** `Total,6` below 100, -99 and 5 was a record. So was `Total,65` after a depot's name of 48 bytes.

**Cause.** A line was cleared as soon as those above had ten times its amounts, with credits counted as positive. Only the start of a line was searched for a label.

**Fix.** The whole line is searched, six bytes at a step. A labelled line is compared with the running sums however small it is, until four lines with its label were no sums.
A label with further words, such as `Total Kiel`, gets that only in a file's first MiB. Otherwise one rare customer called Total Oil would have every piece of a large file read all that is above it. That rest is a known issue.

**Cost.** See [the times](look-alikes-double-the-time-of-a-scan.md). A piece with a bare label reads the records above it, up to the fourth that was no sum.

**Test.** `CsvEndLinesTest.creditsHideNoTotal`, and the two after it.
