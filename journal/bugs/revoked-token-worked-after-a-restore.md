# A revoked token worked again after a restore

**Found by** an independent tester (a model).

**How it showed.** The coordinators' folders and the warehouse were restored from one evening. A token that had been revoked since published again, and `recover` said nothing.

**Cause.** Tokens were revoked only if the warehouse showed the ledger to be behind. A ledger that is as old as its warehouse looks sound.

**Fix.** Every `recover` revokes the named tokens and lists them, since nothing inside can tell whether the ledger went back. `--keep-tokens` is for an operator
who knows that it did not. The token that calls is spared and listed, or its client could not fetch the answer.

**Cost.** A `recover` without that option costs new tokens also where none was at risk. Between the start of such a cluster and its `recover` the old token works.

**Test.** `RepeatedRequestsTest`.
