# A repeated `namespace drop` deleted a later namespace

**Found by** a review of release 0.12.0 (by a model).

**How it showed.** The leader died between the drop and the record of its answer. The name was created again, and the repeat dropped that one.

**Cause.** The request named only the name.

**Fix.** It first records in the ledger which namespace it means, by a digest of its definition, as `forget` does with its runs.

**Left.** A creation that got no answer can be repeated after someone else has dropped it, and creates it again. That is what its client asked for, and deletes nothing.

**Test.** `RepeatedRequestsTest.aDropWhoseLeaderDied...`.
