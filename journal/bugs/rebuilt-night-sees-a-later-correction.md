# A rebuilt night saw a correction that came while it ran

- **Found by** an independent tester (a model).
- **How it showed.** A night left out the shipments on a published list, which was corrected before the night's commit. After a restore, the rebuild used the correction, and claimed as many keys, but others.
- **Cause.** `PastView` showed what stood at the night's commit. The night had pinned its files at its start, of which the ledger keeps no time.
- **Fix.** A run that changed those paths while the night was open is left out, unless the night's record lists it, the two took turns, or it was ahead in the queue.
  The queue's order proves nothing, since a night can be sent back. So without tables to compare, keys that rest on such a run need `--unverified`, and the refusal says how it is taken.
- **Test.** `RebuiltClaimsTest.aNightIsRebuiltWithoutACorrectionThatCameWhileItRan`. The tester's script expects no refusal, and was given the flag.
- **Cost.** A night that merely queued behind the run that it reads needs the flag too, if a restore has lost its record.
- **A regression.** The first version took every later admission as unread. A second tester (a model) let a `high` correction pass a queued night, whose rebuild with `--unverified` then claimed other keys.
  Now a run counts as read if it ranks higher, or was committed before one that the night took its turn after. Only that tester's script shows it; the build has no test of this case.
- **Later.** The inference from the queue was wrong in further cases, and [is gone](rebuild-guesses-what-a-night-read.md).
