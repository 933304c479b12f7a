Superseded by [billing once by declaration](../billed-once.md).

# Another spelling of the day billed it again, and a local day was missed

**Found by** an independent tester (a model).

**How it showed.** `2027-01-04T00:00:00+00:00` after `2027-01-04` drew new numbers. With `current_date` in Berlin, the night after a late one was refused.

**Cause.** Variables were compared by a pattern that knew no offset, and the clock's date was taken in UTC.

**Fix.** `Variables` parses days, months, instants and numbers, and drops the time of a variable that is only cast to DATE. The clock's date is that of the run's zone.

**Test.** `VariablesTest`, `BillingTest.theClocksDateIsThatOfTheRunsZone`.
