# A paused machine of the store holds a run (open)

Superseded by [a slow store](../leader-and-a-slow-store.md): what is left is the store's own outage.

- **Found by** a developer (a model), in the runs of [late uploads](../late-uploads.md).
- **Cause.** MinIO waits for every drive of an erasure set that has not closed its connections. Sending the upload again through another gateway, which Reckon does, ends in the same set.
  The run goes on when the machine wakes or MinIO gives it up, and its rows are right.
- **Test.** `FaultSchedulesTest.aMachineOfTheStoreIsPausedAsWritingBegins`, expected to fail
