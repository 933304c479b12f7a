# One impossible date swapped day and month

**Found by** an independent tester (a model).

**How it showed.** Under `store_rejects`, one `99/99/9999` above American dates made 4 January the first of April.

**Cause.** The first number above 12 decided the order, whether or not its text was a date.

**Fix.** `DayOrder` counts only valid dates, and all of those in the start of the file. If they show both orders, none is taken. A later date in the other order fails the run, and is no mere reject, since it casts doubt on the rest.

**Test.** `CsvDoubtsTest.anImpossibleDateShowsNoOrder` and `aDateInTheOtherOrderIsNoMereReject`.

**A wrong guess.** The first version gave up a column whose first text had no date's form, so one bad first row made rejects of all others.
