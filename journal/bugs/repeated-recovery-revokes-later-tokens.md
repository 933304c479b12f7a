# The repeat of a recovery revoked the tokens that were created since

- **Found by** an independent tester (a model), before the release. The revocation is new in 0.19.0.
- **How it showed.** A recovery's request revoked three tokens, and two new ones were created. Half a minute later the same request came again, with its ticket, and revoked those too.
- **Cause.** Each try of `catch-up` revoked whatever was valid by then.
- **Fix.** The first try records the names under its ticket, with `RecordedAnswers.chosenOnce`. A repeat revokes and reports those.
- **What remains.** A repeat still compares the ledger with the warehouse again, so it counts only the runs that it has learnt itself.
- **Cost.** Two more entries in the ledger for each recovery. No format changes.
- **Tests.** `RepeatedRequestsTest.theRepeatOfARecoveryLeavesLaterTokensAlone`, which failed without the fix.
