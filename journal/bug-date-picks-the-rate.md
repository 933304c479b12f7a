# A date that picks the day's rate lets yesterday's events be billed again

**Found by** an independent tester (a model). **Open;** no fix was tried.

**How it showed.** With `WHERE valid = getvariable('day')` on a small file of rates, the very same dated events were billed under the next date, with exit 0. 0.6.0 does that too,
unless a check reads the rates: that form came with the fix for runs by region beside a check.

**Cause.** Filters are compared for the whole pipeline, so one on the rates passes for one on the events. The fix left to try is to keep them by source.

**Why the change stays.** Without it, a second run over each night's events was refused every night, and its `--again` switched the guard off.

**Test.** `UndecidableNightsTest.norAreYesterdaysEventsUnderADateThatPicksTheDaysRate`, expected to fail.
