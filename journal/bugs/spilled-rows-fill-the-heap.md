# The list of a task's spilled rows filled the worker's heap

**Who found it.** A whole run of the tests on a busy machine.

**How it showed.** `HeavyRunsTest.plansOfWaitingRunsMayExceedTheWorkersHeap` did not end in 30 minutes. Its only worker went silent more and more often, and then for good.

**Wrong guess.** The test is about waiting plans, so we suspected those, and that they are sent again to a worker that comes back. A histogram of the heap showed otherwise: 570,000 entries for pages of `HeldRows`.

**Cause.** The test's endless run holds the rows of `range` on disk. Each column of each batch left an entry in the heap, which no budget counted. So the worker died after a few minutes of that run's processor time, and the test passed only if it was done before.
More than a dozen other tests use such a run.

**Fix.** Each batch has a head in the file, with a checksum of its own. The heap keeps one entry for all batches that follow each other.

**Cost.** One more small write and read for each spilled batch.

**Test.** `HeldRowsTest.rowsOnDiskTakeNoHeap`, which found 49 MB before. The acceptance test is unchanged.
