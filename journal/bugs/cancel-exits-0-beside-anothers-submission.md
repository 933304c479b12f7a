# `cancel` exited with 0, and another token's waiting submission published the night

- **Found by** an independent tester (a model).
- **How it showed.** A scheduler and its stand-by had both submitted a key. After a restart of the leader the scheduler cancelled it, with exit 0. The stand-by's next poll published the night.
- **Cause.** [An earlier fix](abandoned-submission-bars-a-cancellation.md) let a submitter end only its own work, and guessed from times and owners whether another's announcement still mattered.
- **Fix.** Nothing is guessed. A submitter's cancellation still ends all that is its own. If another token has a submission of that key announced, and the key is not committed, the answer is 403, names that token and asks for an operator's `cancel`. The names are recorded under the ticket, so a repeat is not refused for a later submission.
- **What lost, on paper.** Ending the other submissions too lets any submitter end another's night. Refusing without any effect lets an abandoned submission keep a runaway run alive.
- **Cost.** A submitter gets exit 2 also where the other client has given up, until an operator cancels the key or 1,024 later tickets have come. Its own run is ended all the same. Its cancellation takes two more entries in the ledger.
- **Tests.** `FullQueueTest`, which had expected 200 in this case.
