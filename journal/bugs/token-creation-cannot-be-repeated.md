# A token whose answer was lost could not be had again

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** Over HTTP the repeat was refused, since the name was taken, and nobody had the secret. The command was safe, as it draws the secret itself.

**Cause.** The leader drew a new secret for each try.

**Fix.** The ledger records a random salt under the ticket, and the secret is a hash of that and the cluster's token. Recording the answer would have put the secret on every coordinator's disk.

**Test.** `RepeatedRequestsTest.theRepeatOfATokensCreation...`.
