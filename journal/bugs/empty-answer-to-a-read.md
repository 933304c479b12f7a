# One empty answer to a read lost a night's claims

**Found by** an independent tester (a model), with random faults in a proxy before MinIO.

**How it showed.** The night was published, its claims were never copied, and their originals were deleted as waste.

**Cause.** A HEAD that gets 404 is confirmed by a GET, and any 200 with a length passed for the object. So the list of claims seemed to exist.
The earlier fix had looked only at writes.

**Fix.** An answer to a read without an ETag is not the store's, and the read is repeated.

**Test.** `StoreErrorsTest.aProxysOwnAnswerMakesNoMissingObjectExist`.
