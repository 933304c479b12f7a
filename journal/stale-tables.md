# Tables that were computed from a replaced night

## The problem

Three nights each added 100.00 to a carried balance. The second was replaced by one of 10.00. The fourth then published 400.00 for
310.00, with exit 0, because the third had read the old second. A run's `covers` listed what it read, but nothing looked at it. For a night
that reads its own tables `covers` is even empty, since the list would grow with the square of the history.

## What to record

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The keys that each table read | A nightly wildcard over 1,000 nights stores 499,500 keys, in the ledger and again in the manifests. |
| A mark on each stale run, written by the correction | Manifests never change, so the marks need logbook entries of their own, and a void correction must take them back. |
| Ranges of the turns that were opened | It is wrong. A night with the wrong date is ruled out by a reader's filter, and its correction is not. The reader never opened that night, and is stale all the same. |
| The paths and the last commit seen, without the filter | Sound and small, but a report on yesterday would go stale with every correction of any night. |
| The filter itself | Expressions are no stored format, and the code that tests them against bounds is in `storage`, which the ledger cannot call. |
| The paths, the last commit seen, the filter's columns, and the bounds of those over all tables that were opened | Chosen |

A table counts as read if it lies within those bounds. One that was ruled out stays so after its correction if the correction's bounds lie within its own. Both err
only towards "stale". The test of 1,000 nights finds the last record less than 8 bytes larger than the second.

Nothing stores that a table is stale. `StaleTables` derives it from the runs' records, which the receipts carry. So a new leader, a recovery
from the warehouse and a void correction need no code. A history without a correction takes no pass.

## Stale since when

The first design had a flag: stale if any source is. Retirement breaks that. It has no time, so a night that starts after a stale night was
retired would seem to have read it. It would be stale from birth, as would each night after it, whatever the operator allowed.

So a table is stale *since* the turn of the latest correction that reaches it, and outdates only readers that started before that turn. A reader that
started later was judged at its start. The same number settles `--allow-stale`: the accepting run records the tables that it was
let to read, and they are clear up to its start. A further correction makes them stale again, because nobody has looked at that fault.
A void run's turn is no longer given out twice, since a reader may have noted it.

A refusal names the stale tables that the run reads, and those that their repairs would read. Otherwise a reader of the last night alone would learn the
chain backwards, one refusal at a time.

## Queued and running readers

The ledger judges a run when its turn comes, and notes there what it has seen. Admission would be too early, as the runs ahead of it may be the repair. Planning would miss a correction that
changes nothing under the reader's own paths.

A correction does not wait for a reader that has started. Three ways were open for that reader. It could publish and be stale at once, which bills on a wrong balance with exit 0.
It could be refused at its commit, which fails a night that only needed a new plan. Or it goes back to the queue in the entry that commits the correction, as it does for an adoption. That was chosen.

It has one trap. A reader of an exact key would then start after the correction, and pass for a credit note that means the replaced run. So that is meant only if the correction
was admitted first.

## Corrections and later nights

The repair of night 3 sees nights 4 and 5 through its wildcard. If their repairs made it stale, no chain could be repaired. So a correction has the place of its line's
first run, and only earlier places outdate it. That also makes one pass in the order of places enough.

The price is that a roll-up which is corrected with `--replaces` does not follow nights that came after the first roll-up. Sparing only the later runs that descend from the replaced one would close that.
But two corrections can then outdate each other, and it takes a second pass for each. The limit was [narrowed later](checks-of-numbers-in-0.16.0.md#the-corrected-roll-up) to a roll-up that another run has read.

## Nights of earlier releases

They recorded their paths, but not which table read them. So each of their tables counts as computed from all paths. If their corrections counted too, everyone who follows `docs/week.md` and has ever
corrected a night would be refused on the first night after the upgrade, for a table `billed` that is right. If their nights counted as computed from nothing, a new correction of an old night would be silently wrong.
So old nights go stale, but only by new corrections, when an operator is there to read the message. The changelog says how to check the old ones.

Manifests keep format 5. Their new fields have defaults, and programs outside Reckon read them.

## What was not moved

The `Former*` classes, which replay logs of formats 1 and 2, stay in `reckon.ledger`. They write to `Book` and call `Turns`, while `Replica` holds a `FormerLog` and decodes
`FormerCommand`. A package of their own would form a circle with it, unless `Book` became public and `Replica` moved above both.

## The cases in 0.17.0

| Case | Rule |
|---|---|
| A replaced run is read by its exact key, as for a credit note | That is meant, and nothing goes stale. So replace a night first, and credit it then. |
| A replacement's wildcard also shows runs that were first published after the one that it replaces | It is judged as a new run is, with one exception. Once the replaced run has been read, the later runs that build on it never make the replacement stale, and it may read them though they are. That lets a carried balance be repaired. |
| The bounds of a table and of its correction both rule out the reader's filter | The reader does not go stale. It still may if the correction has wider bounds in a filtered column, or lies between tables that it read. |
| A correction commits while a reader of what it outdates is running | The reader is queued again, and then reads the correction or is refused. A trial goes on. |
| A night of release 0.15.0 or earlier | Each of its tables counts as computed from all that its paths showed. Corrections by those releases have made nothing stale. |
