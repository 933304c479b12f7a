# A repeated `index forget` deleted a later night's claims

**Found by** an independent tester (a model).

**How it showed.** `forget` of all claims was repeated with its ticket after a failover. A night had run in between, and could then be billed again.

**Cause.** Only one leader knew the ticket, for 30 s, and "all" was worked out anew.

**Fix.** The ledger records the chosen runs before anything is deleted, and the answer afterwards. See [recorded outcomes](recorded-outcomes.md).

**Test.** `RepeatedRequestsTest.aRepeatGetsItsFirstAnswer...`.
