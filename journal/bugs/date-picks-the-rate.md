Superseded by [billing once by declaration](../billed-once.md).

# A date that picked the day's rate let yesterday's events be billed again

**Found by** an independent tester (a model).

**How it showed.** With `WHERE valid = getvariable('day')` on a small file of rates, the very same dated events were billed under the next date, with exit 0.

**Cause.** Filters were compared for the whole pipeline, so one on the rates passed for one on the events.

**Fix.** A night keeps, for each source, a hash of the constants in the tests that read its columns. A source that is chosen as before has the other night's events if it keeps
the times of a day that only that night names, or is unchanged after it was new on every earlier night. The second sign also works under a printed date, beside rates of any size.

**What lost.** To compare only the events' filters: a filter on the customers picks events through the join, so one run for each region or billing cycle would be refused.
To take any dated source for the events: a card of rates that are valid from the 4th refused the readings of the 5th. So a dated source must be twice as large as what differs beside it,
and, unless that has under 16 rows, the largest and have an id.

**Guessed wrongly.** The first form compared each run with the one before. Runs for two regions in turn made the customers look new every night, and `--again` never settled that, as a second tester showed.
Now each run must be for another date and choose alike, and none may have been given `--again`.

**What is left.** Events without a time of their day pass until they have been new on two nights, and in a series with two runs for one date, or an `--again`. A list of contracts at each day's rate gives the same bytes, and is due again.

**Cost.** One `--again` for fees at the day's rate, or billing cycles beside a check of the customers, on a list that is dated the first run's day, and for readings beside such a larger list of prices. None if two such nights are published.
That `--again` ends this test for the pipeline: while it held for one list only, a weekly one was refused every Tuesday.

**Test.** `PickedRowsTest.aDateThatPicksTheDaysRateMakesNoOtherNightOfYesterdaysEvents`, and the tests after it.
