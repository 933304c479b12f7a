# A first indexed night was refused only if it had been queued

- **Found by** an independent tester (a model).
- **How it showed.** The same command passed when it was repeated.
- **Cause.** Admission adopted from tables, but a queued run's turn adopted only from variables.
- **Fix.** Neither adopts now, so both get the same refusal with the command to run.
- **Test.** `AdoptedNightsTest.aRefusedTryLeavesNothingBehind` and `IndexRulesTest.oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex`
