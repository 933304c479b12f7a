# Readings were refused beside a variable for the month, and then billed twice

**Found by** an independent tester (a model).

**How it showed.** With the variables `day` and `month`, the second night of meter readings was refused, though each row had a new date. After the advised `--again`,
yesterday's readings beside new rates were billed twice.

**Cause.** A shared month was taken for the same night. The two nights were then a precedent that did not ask whether the events were unchanged.

**Fix.** A month does not make one night of readings that are each dated their own day in it. And a precedent must have kept as much as the run does: if the run's largest or dated source is
unchanged, so must the precedent's be. That holds for every precedent, such as readings that come a day late.

**What lost.** To ignore a month beside a day: a month's correction under a new date of the run would pass. One time for all rows may be that of an export, so such readings still need `--again` once.

**Guessed wrongly.** The first form took any source that is dated each run's day for readings. A second tester billed a month's orders twice beside the next day's rates, and its correction under a new date of export.
Now it must be the source that decides, no reference table, and have no other time that stays. A correction of all amounts whose only date is that of the run still looks just like readings, and passes, where 0.7.0 refused both. It is expected to fail in `UndecidableNightsTest`.

**Test.** `PickedRowsTest.ratesOfTheNextDayMakeNoOtherNightOfAMonthsOrders`, `LabelsTest.readingsRunBesideAVariableForTheMonthAndYesterdaysBesideNewRatesDoNot`, `aMonthsCorrectionIsNoOtherNightForItsDateOfExport`.
