# A published run was called failed while the store throttled

**Found by** an independent tester (a model).

**How it showed.** While S3 answered SlowDown, `output` of a sound run exited with 1 and `"state": "failed"`. A scheduler may bill again on
that answer.

**Cause.** The API already answered 503 with `store_unavailable`, but `Client` turned that into a failure of the data.

**Fix.** The failure keeps the kind of a store that is away, and `Main` gives exit code 3 for that kind in every command.

**Test.** `UnknownOutcomeTest`, which also holds a missing file and a missing run to exit code 1.

The command does not try again by itself. The leader has already tried the store, and keeps its answer for the ticket.
