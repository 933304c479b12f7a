# A worker that was missed in an upgrade joined, and computed the old release's rows

**Found by** an independent tester (a model).

**How it showed.** A worker of 0.6.0 was `up` in a cluster of 0.7.0, and billed a subtotal line that 0.7.0 refuses. The run exited with 0.

**Cause.** Nodes compared only a hash of the layout of their messages, which the two releases share.

**Fix.** The hash covers the release's version too. Earlier releases refuse the new hash as well, so it holds in both directions.

**Test.** `FrameReaderTest.aNodeOfAnotherReleaseWithTheSameMessagesIsNotHeard`.
