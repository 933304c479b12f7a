# An abandoned submission kept another submitter from cancelling

- **Found by** an independent tester (a model), twice in two tries. 0.14.0 does not show it.
- **How it showed.** One token gets `queue_full` for a key, and gives up. Another later runs that key, and its `cancel` gets 403.
- **Cause.** [The first submission is announced](cancel-misses-a-submission-that-waits-for-room.md) until 1,024 later tickets have come, and a cancellation ended all that its key had open.
- **Fix.** A submitter's cancellation names its token, and the ledger ends only that token's run and announcements. So another's announcement need not bar it. Commands are not stored, and no format changes.
  It still gets 403 where exit 0 would mislead: the open run is another's, the leader is planning another's submission, or it has nothing open and another has announced a submission since its last run.
- **What the first fix missed.** An independent tester (a model) got 403 for its own submission while that was planned and not yet announced. Those are now announced before the check.
- **What lost, on paper.** Letting the owner of the run end all announcements would let any submitter end another's waiting night, by running its key at a higher priority.
  Letting announcements expire would take a paused client for one that has given up, and its cancelled night would then be published.
- **Cost.** If the first client still waits, it starts the key once there is room, as any new command would. An operator's cancellation ends both.
- **Tests.** `FullQueueTest`, and `TicketsTest.aSubmittersCancellationEndsAllThatIsItsOwnAndNothingElse`.
