# An upgrade changed what had been decided

**Found by** an independent tester (a model), in four forms.

**How it showed.** After an upgrade from 0.3.0, published nights were `failed` and the series had gone back; or a refused night was
committed and billed twice. A coordinator of 0.3.0 among those of 0.4.0 kept another ledger for good. A run that was open
during the upgrade failed with a `NullPointerException`.

**Cause.** Each member judged the log's commits anew by its own release's rules. Coordinators never compared releases. The
records of a plan had changed while their format's number stayed.

**Fix.** [The log holds decisions](../ledger-logs-decisions.md). The one call that passes a closed gate carries the format, and a
member of another is neither answered nor heard, so no gate opens across releases. Plans have format 3, so an earlier
release's open run fails by name. A snapshot that 0.4.0 has already falsified stays so; `coordinator recover` learns the published runs again.

**Tests.** `FormerLogTest` has real logs of all four releases, with two nights that 0.3.0 and 0.4.0 judged in opposite ways.
`StoredLedgerTest.memberOfAnotherReleaseIsNotLetIn`, `ReplicaTest.decisionCountsOnlyInItsTermAndOnTheBookThatWasJudged`.
