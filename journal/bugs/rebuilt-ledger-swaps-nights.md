# `recover` swapped two nights

**Found by** an independent tester (a model).

**How it showed.** Night A was submitted first and ran second. After a rebuild, `forget --before B` deleted the claims of A.

**Cause.** Recovery sorted runs by the time at which planning began.

**Fix.** It follows the logbook. Only a run without an entry, as one of 0.1.0, is placed by its time.

**Wrong guess.** The first version dropped the ledger's sort altogether. That sort also put a retirement behind its run, which `PublishedRunsTest` caught.

**Test.** `RestoresTest.aRebuiltLedgerHasTheOrder...`.
