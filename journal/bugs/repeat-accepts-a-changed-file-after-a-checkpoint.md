# A repeated key accepted a changed file, if its run had used a checkpoint

- **Found by** an independent tester (a model).
- **How it showed:** A run failed its check, a table was dropped, and the key was published from the checkpoint. After a change in a column that it did not read, the repeat exited with 0.
- **Cause:** the checkpoint's scan had left the other bytes to a scan that the new plan lacked, so the run's record did not cover them.
- **Fix:** [the record is completed before the commit](../checks-read-the-pinned-version.md#the-record-after-a-checkpoint).
- **Cost:** such a run reads those files once.
- **Tests:** `PinnedChecksTest`.
