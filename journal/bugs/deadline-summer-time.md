# A deadline was an hour late after a change of summer time

- **Found by** an independent tester (a model), by reading.
- **How it showed.** `--deadline 02:30`, given on the day on which that time does not exist, meant 03:30 on the next day. On the day on which it comes twice, the second was passed over.
- **Cause.** The time was resolved for today, and a day was then added.
- **Fix.** Each day's own instants are tried in order.
- **Test.** `DeadlineTest.aTimeOfDayIsTheNextOneAcrossAChangeOfSummerTime`
