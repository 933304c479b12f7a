Superseded by [billing once by declaration](../billed-once.md).

# An anti join was trusted though it missed the bills

**Found by** the known issues of 0.5.0 (F12, F13).

**How it showed.** A pipeline that left out earlier bills from a date on billed a late file's whole night again, since the rows were older than that date. So did one that wrote
another id than it looked up, and one without numbers whose table was renamed while its SQL was edited.

**Cause.** The proof from the plan shows that rows pass a lookup, and not that the lookup finds them. A pipeline without numbers was known only by a table's name or by its SQL.

**Fix.** `BilledAgain` adds an output that is never published: the run's table, semi joined with its earlier ones on every column that the lookup tests, without the window.
A row there refuses the run. It is exact and distributed. A pipeline without numbers is also compared with those of its keys that have not run since it began.

**What lost.** To compare the tables in the leader stops at 64 MiB. To compare ids alone would refuse a monthly fee, and a key with a version.

**Cost.** A second scan of those columns of the earlier tables, and a join, only where there is a window or a key is not written as it is. The recipe of the week keeps its plan.
That was not timed. A second pipeline without numbers under the same keys needs `--again` once.

**Test.** `LeavingOutTest.andOneWhoseWindowOrKeysMissWhatItBilled`, `.oneWithoutNumbersWhoseOnlyTableIsRenamedIsRefusedAndAnotherPipelineNeedsAgainOnce`.
