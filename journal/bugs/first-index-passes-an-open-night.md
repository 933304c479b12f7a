# A first index passed a night that was still running

- **Found by** an independent tester (a model).
- **How it showed.** Both nights billed the same rows.
- **Cause.** Only committed runs were looked at, and nothing ordered the two.
- **Fix.** Open runs that were admitted earlier refuse it too, and the commit looks again.
- **Test.** `IndexRulesTest.oneTableOrSeriesOfAStandingOrOpenRunRefusesAFirstIndex`
