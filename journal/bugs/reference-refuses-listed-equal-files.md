# `reference` refused equal files that `run --expect` publishes

- **Found by** an independent tester (a model), as a regression of 0.6.0.
- **Cause.** It refused copies as admission does, and advised `--expect`, which it did not have.
- **Fix.** It takes `--expect`, and holds the input against the list with admission's own `Delivery`.
- **Test.** `ReferenceExpectTest`

The same tester saw that its help offered an S3 address, which it refuses. The help now says so.
