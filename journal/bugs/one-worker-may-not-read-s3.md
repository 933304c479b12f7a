# One worker that might not read the input on S3 failed every night

- **Found by** an independent tester (a model).
- **How it showed.** One worker of three got 403 on the input, or lacked its `--input-root`. Every run failed at once, though the manual says that other machines read it.
- **Cause.** A refusal by the store counted as bad data, and one by the worker's roots as bad usage. A share of a listing that a worker could not describe was taken at its word.
  The earlier mend of this kind had covered only folders.
- **Fix.** Both are now a failure of that machine, so the task goes to another. The leader surveys a share itself if the worker could not read all of it.
- **Tests.** `BucketInputTest.anObjectThatThisMachineMayNotReadIsLeftToAnother`, `.workersShareTheSurveyAndTheSharesOfThoseThatFailAreNotLost`
