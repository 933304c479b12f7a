# `cancel` missed a submission that waited for room

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** With a full queue, `cancel` said that no run has the key. The waiting `run` went on, and would start the night once there was room.
  By the code, `cancel` even exited with 0 if the key had a failed run.
- **Cause.** Between its tries only the client knew of the submission. It was [announced](cancel-misses-a-submission-after-failover.md) before a 202, but not before `queue_full`, which also asks for a repeat.
  And `cancel` answered 404 for a submission that only the ledger knew, though it had ended it.
- **Fix.** The leader announces a submission before it answers `queue_full`, and `cancel` reports the announced ones that it has ended.
- **Test.** `FullQueueTest`
- **Cost.** One log entry for each ticket that meets a full queue, however often it asks. The announcement outlives a client that gives up, until the ledger forgets its ticket.
  Until then `cancel` of that key exits with 0. That also [barred another submitter's cancellation](abandoned-submission-bars-a-cancellation.md), which is mended.
