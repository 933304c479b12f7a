# A revoked token worked again after a restore of the coordinators' disks

**Found by** an independent tester (a model).

**How it showed.** `recover` learnt a series but no run, and the token was valid afterwards. The reproduction showed more: if nothing else had happened since the backup, no recovery was even asked for.

**Cause.** Only the ledger knew of a revocation, and `recover` revoked all tokens only if it learnt a run.

**Fix.** A revocation gets a record in the warehouse, as a failed run does. A leader applies those before it answers anyone. A recovery that finds the ledger behind in any way still revokes all tokens.

**Cost.** The revocation holds at once, but while the warehouse takes no writes the command ends with exit code 3.

**Test.** `RepeatedRequestsTest.aRevokedTokenStaysSo...`.
