Superseded by [billing once by declaration](../billed-once.md).

# Readings were refused beside a variable for the month, and then billed twice

**Found by** an independent tester (a model).

**How it showed.** With the variables `day` and `month`, the second night of meter readings was refused, though each row had a new date. After the advised `--again`,
yesterday's readings beside new rates were billed twice.

**Cause.** A shared month was taken for the same night. The two nights were then a precedent that did not ask whether the events were unchanged.

**Fix.** A precedent must have kept as much as the run does: if the run's largest or dated source is
unchanged, so must the precedent's be. That holds for every precedent, such as readings that come a day late.

**What lost.** To ignore a month beside a day: a month's correction under a new date of the run would pass.

**Undone.** A rule took sources that are dated each run's day for readings, to spare them the one refusal. A second tester billed a month's orders twice beside the next day's rates, and its correction under a new date of export.
A narrower form still passed a correction of all amounts whose only date is that of the run, which looks just like readings. A second bill is worse than one refusal, so the rule is gone, and such readings need `--again` once (`UndecidableNightsTest`).
The test of the readings gives it since then.

**Test.** `PickedRowsTest.ratesOfTheNextDayMakeNoOtherNightOfAMonthsOrders`, `LabelsTest.readingsBesideAVariableForTheMonthNeedAgainOnceAndYesterdaysAreStillRefused`, `aMonthsCorrectionIsNoOtherNightForItsDateOfExport`.
