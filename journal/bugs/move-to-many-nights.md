# The advised move to `many-nights.sql` billed twice or never

- **Found by** a review (by a model).
- **How it showed.** With `--skip` the old night was billed again. With `--run` it claimed 794 shipments, where 774 were billed.
- **Cause.** The two examples have other indexes and filters, and their only test kept them apart.
- **Fix.** The wrong adoption is refused, and the manual has steps that adopt with the day filter.
- **Test.** `RebuiltClaimsTest.theManualsMoveToManyNightsBillsWhatTheOldNightPassedOverAndNothingTwice`
