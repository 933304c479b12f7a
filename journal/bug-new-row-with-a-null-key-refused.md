# A new row with a NULL in its key was refused every night

**Found by** an independent tester (a model), in the fix of [the lookups that missed](bug-lookups-that-missed-unchecked.md). No release had it.

**How it showed.** A pipeline left out its bills by `(depot, ticket)`. Each night with a new row that had no ticket was refused, and the advice to
join by `IS NOT DISTINCT FROM` would have dropped such rows unbilled.

**Cause.** The check took `('north', NULL)` for a repeat whatever the other columns said. I had thought that the reader offers only its declared columns.

**Fix.** A row with a NULL in its key is a repeat only if it equals an earlier one in every column that comes from the input, but for nested ones. That advice is gone.

**Cost.** The scan for such rows reads those columns too. A repeat whose amount has changed is missed.

**Test.** `LeavingOutTest.norIsOneThatOnlyItsOtherColumnsTellFromAnEarlierOne`, written with the fix; the tester's script failed before it.
