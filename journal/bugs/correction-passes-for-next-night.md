Superseded by [billing once by declaration](../billed-once.md).

# A correction passed for the next night

**Found by** the known issues of 0.5.0, and an independent tester (a model).

**How it showed.** Exit 0 and a second bill for: the same ids with new amounts and a new time of export; unchanged events beside larger rates under new row ids, or beside a new list in an `IN`;
a day that is billed from a published table, after that table's run was replaced; a night of 0.3.0 or 0.4.0 under another spelling of its day, or another path with one more column; corrected sums of 0.2.0.

**Cause.** Each let a weak sign of another night decide: new times, the mere size of a source, another key, a hash of a text, a path.

**Fix.** Kept ids outweigh new times of day. Sources that only test rows come last, and an unchanged source counts as the events if it is dated the runs' day or was new on every earlier night.
A replacement counts as the run that it stands in for, unless it is read by its exact key, as credit notes do. An old night's variable counts as a label, and its source is also known by the
columns that were read. Other sums than those of 0.2.0 are a doubt, unless the old key names another night.

**Cost.** One `--again` for readings whose only time is a timestamp, for a fee for each customer that occurs in the events, and for the first night after 0.2.0 of a pipeline that publishes only sums.
A numbered roll-up of the same nights needs `--replaces` after one of them is corrected.

**Test.** `DoubtsTest`, `SameDayTest.soAreRatesUnderNewRowIdsBesideTheEventsOfThatDay`, `UpgradeTest`, `SecondBillsTest`.
