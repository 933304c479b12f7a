# The default cluster could not be recovered as its message said

- **Found by** an independent tester (a model).
- **How it showed.** After two of its three coordinators' folders were lost, `reckon coordinator recover` without `--cluster` failed with the very message that told the user to run it.
- **Cause.** Every command on the user's own cluster first waited until all nodes were ready, and stopped them when that failed.
- **Fix.** `recover` goes on once all nodes are up and wait for an operator.
- **Test.** `SettlementTest.withoutAClusterSeriesContinueInTheUsersDataFolderAlsoAfterARecovery`
