# A night that published `now()` could not be adopted

- **Found by** an independent tester (a model).
- **How it showed.** Its own SQL and input were refused for giving another table.
- **Cause.** The run's clock has microseconds, and the ledger keeps milliseconds. The new comparison of tables saw the difference.
- **Fix.** Times are compared without their fractions of a second, also inside text.
- **Test.** `AdoptedNightsTest.aNightWithTheTimeOfItsIssueIsRebuiltButNotWithARenamedTotal`
