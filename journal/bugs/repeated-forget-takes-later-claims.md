# A repeated `index forget` deleted a later night's claims

**Found by** an independent tester (a model).

**How it showed.** `forget` of all claims was repeated with its ticket after a failover. A night had run in between, and could then be billed again.

**Cause.** Only one leader knew the ticket, for 30 s, and "all" was worked out anew.

**Fix.** The ledger records the chosen runs before anything is deleted, and the answer afterwards. See [recorded outcomes](../recorded-outcomes.md).

**Test.** `RepeatedRequestsTest.aRepeatGetsItsFirstAnswer...`.

**Second find.** An independent tester (a model) killed the leader while it deleted the files. The repeat was refused for a night that had started since, though the claims were forgotten. It now only finishes the deletion (`RepeatedRequestsTest.aForgettingThatStands...`).
