Superseded by [billing once by declaration](../billed-once.md).

# A date that only a report tests lets yesterday's files be billed again

**Found by** an independent tester (a model). **Open;** no fix was tried.

**How it showed.** Beside a table of the rows outside a window of dates, the same files were billed under the next date, with exit 0.

**Cause.** The constants of all tables' filters are hashed together, so a report's function of the date passes for one that picks the bills.
The fix left to try is a second hash of the steps before the numbers. It must not refuse a pipeline that numbers its customers and filters only their lines.

**Test.** `UndecidableNightsTest.norUnderADateThatOnlyAReportTests`, expected to fail.
