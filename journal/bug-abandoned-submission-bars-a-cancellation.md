# An abandoned submission keeps another submitter from cancelling

- **Found by** an independent tester (a model), twice in two tries. 0.14.0 does not show it.
- **How it shows.** One token gets `queue_full` for a key, and gives up. Another later runs that key, and its `cancel` gets 403.
- **Cause.** [The first submission is announced](bug-cancel-misses-a-submission-that-waits-for-room.md) until 1,024 later tickets have come, and a cancellation ends all that its key has open.
- **Fix.** None was tried. The announcement stays, since without it a cancelled night could be published. An operator's token can cancel the run.
- **Test.** None.
