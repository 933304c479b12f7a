# A recovery left out its survivor, and let in a member that it had missed

**Found by** an independent tester (a model). The stop in the middle of a replacement was known from reading.

**How it showed.** After `replace`, two wiped coordinators with their old `--members` recovered without the one that had the log.
A coordinator that was frozen during a recovery thawed with its old ledger, and status called it up.

**Cause.** A member asked only those whom its own options or log named, and compared ledgers only at its start.

**Fix.** Each member that has joined calls the roll once a second, so the others hear of it. An empty or forced member starts
again among the members of the highest log. Those who force a recovery note who did not answer, and exchange no Raft traffic with them:
both ledgers count their terms from 1, so the library could take the logs for equal. The roll call tells such a member to start
again behind its gate, where its ledger is compared. Members that start later take the list from those that have joined.
A second tester (a model) restarted all who had the list before the member thawed, so an open member whose ledger the majority has left goes on it too.
While a replacement has both sets of members in force, the restart rule lets in a majority of each. Status lists the ledger's members, also those that `--cluster` omits.

**Rejected.** The ledger's id on each message: it changes while members replay, so they would refuse their own leader.

**Cost.** Two small calls a second for each coordinator. `recover` waits until the coordinator has run for 3 s.

**Test.** `RestartTest.recoveryGoesOnFromAReplacement...`, `PausedLeaderTest.leaderThatWasFrozenThroughARecoveryGivesUpItsLog`,
`RestartRuleTest.inTheMiddleOfAReplacement...`, `.restartedMembersDoNotJoin...`.
