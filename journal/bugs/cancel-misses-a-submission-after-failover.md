# `cancel` exited with 0, and the night was published

**Found by** an independent tester (a model).

**How it showed.** A key had failed once. Its next submission got 202, the leader died, and `cancel` reported the old failed run. The next poll started the night.

**Cause.** A submission that was being planned lived only in one leader's memory.

**Fix.** The ledger gets an announcement before the first 202, and a cancellation ends every announced submission of its key in the same entry. That replaces the loop which cancelled until nothing was open.

**Cost.** One more log entry for a submission whose planning outlasts its first poll.

**Test.** `TicketsTest.anyLeaderCancels...`, `aSubmissionThatReachesTheLedgerRightBehind...`.

**Wrong guess.** Announcing before a 202 seemed enough. An independent tester (a model) showed the same with a plain POST, which gets none. `cancel` can only exit with 0 wrongly if the key has a failed run, so every submission of such a key is now announced at once (`RepeatedRequestsTest.theNextLeaderCancels...`).
