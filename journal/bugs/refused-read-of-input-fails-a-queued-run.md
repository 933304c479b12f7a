# Two seconds of 403 on its input failed a queued run at its turn

**Found by** an independent tester (a model).

**How it showed.** The store let the leader list the input, and refused its reads for a moment. A run that was planned again at its turn failed at once.

**Cause.** A survey passes a file's failure on as a record, which had lost the cause. So the leader did not know it for a refusal, which it tries again.

**Fix.** The record says whether it is one.

**Cost.** A queued run whose input stays forbidden fails after 45 s, and not at once.

**Test.** `BucketInputTest.aRefusalToReadAListedObjectIsKnownForOne`.
