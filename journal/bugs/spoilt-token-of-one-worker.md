# One worker's spoilt session token failed every night

An independent tester (a model) found it. S3 answered it with 400 InvalidToken, and no other worker was asked.

**Cause.** Only a 403 was taken for the machine's fault.

**Fix.** Every refusal of an input's store is, unless it says that the object is gone, has changed or is shorter.

**Cost.** A refusal that all workers meet is tried on each before the run fails.

**Test.** `StoreErrorsTest.aStoreThatTurnsOneMachineAwaySaysNothingOfTheFile`.
