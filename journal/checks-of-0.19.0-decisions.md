# Checks of 0.19.0: tickets, cancellations, clocks and access

An independent tester (a model) read these changes, and tried them on real processes for a quarter of an hour, on a machine with seven times as much work as cores.

## Found

- [The repeat of a recovery revoked later tokens](bugs/repeated-recovery-revokes-later-tokens.md). That is mended.
- [The error of a failed query shows a value to every reader](bugs/failed-querys-error-shows-a-value.md). That is open.
- [A remade run's manifest can land on its marker](bugs/late-rewrite-revives-a-retired-run.md) without `If-Match`, as its author had feared. That is open.

## What held

- Four earlier scripts on repeated cancellations, repeated forgetting and a retirement on a full warehouse. The one on a late copy of a cancellation needed a longer wait for its run.
- The repeats of a refused `retire` and `revoke` left a later run and token alone.
- Eleven ways to name a file outside a local cluster's shared root were refused, each as a query and as a trial. So was a mount.
- With one coordinator down and the leader 26 hours ahead, a night was turned away with both clocks in the answer. Once the clock was right, it was billed with the right date.
- No route showed a reader a value of another's query that had succeeded.
- A record of 3,090 requests, 33 runs and 27 faults showed no loss, no repeated number and no wrong row. Its checker had five complaints about two rules that changed on purpose: the catalog serves copies, and reading a replaced run takes `--read-replaced`.

## Changed tests

- `FullQueueTest` repeats a cancellation only on the one answer that asks for that, and judges the final answer as before. Where it now expects 403, it still checks that the caller's own run has ended.
- `PlanningTurnsTest` still fails if a free turn goes to the oldest request, by reading: the backfill would get it.
- `ModuleBoundariesTest` leaves out only jars of tests.
- `DifferencesTest` checks the warning on the run itself. It no longer checks which run `status` names for it.

## Not tried

The changes for a loss of power, for preparing and for the faults of one machine were only read.
One lead comes from reading: the mark of what a member has synced follows what it has applied, and is not synced itself. So a sector that a disk loses from an acknowledged entry beyond that mark would pass for a torn write.
