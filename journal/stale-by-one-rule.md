# Stale tables by one rule

## The problem

Testers found six ways past [the first design](stale-tables.md), each with a wrong balance and exit 0. They had three roots. A run counted as built on another because its wildcard matched.
Its filter was known only by the bounds of what it had opened. And a stale table's wrong bounds stood in for the right ones. The rule is now [three sentences](../docs/sql.md#stale-tables).

## Record the filter

The first design had rejected that, since expressions are no stored format. But what bounds can answer is little: alternatives of comparisons with constants (`Limit`). Anything else passes every row.

| Option | Outcome |
|---|---|
| Keep the bounds, and carry the pinning's filter to the record | It mends one bug. Bounds say nothing of a table that came after the run, so they cannot tell what a repair will read, or that a night is late. |
| One range for each column | `amount >= 1000 OR amount < 0` would pass everything. |
| Up to 64 alternatives | Chosen. Any filter that is true of the SQL will do, so it need not be the one that pinned the files. |

Records of earlier releases keep their bounds, and in the search for circles they go by their paths.

## Circles

A night's repair may be shown the later nights, and a roll-up may take in a night that has read it. Without an exception their repairs outdate each other for ever.

| Option | Why not |
|---|---|
| Refuse a replacement that opens what builds on it | It refuses the advised repair of every balance whose filter no bounds answer, and every correction of the guide's `newcomers`. |
| Hide the later nights from it | A pipeline that leaves out what `published/` has billed would bill it again, and a roll-up would lack nights. |
| Follow each correction along paths that visit no run twice | Their number is exponential. |
| Stop when a repair leaves the rows as they were | The ledger has no digest of rows, and a column with `now()` never settles. |
| Let only corrections come round, and no repairs | A night that is repaired for corrected rates would not reach its roll-up. |
| Let each correction come round once | Chosen |

So a replacement records whether it only repeats a stale run, and for which correction. The later nights of a carried table are all repaired after it anyway, so there only corrections come round, and a chain takes one round as before.

The first version refused the third repair of an advised list, since the second had outdated the first again. A repair of the first round now does not wait for what needs the second.

No two repairs wait for each other. Every circle of runs that read each other's rows has a first one, and that does not wait for the later ones. A circle that rests on a stale table's unknown bounds is a circle of paths, and there a repair trusts the bounds.

## Late nights

Taken literally, every new night changes every roll-up whose wildcard matches it. A pipeline that reads yesterday's report would then be refused each night. So only a night that its own filter puts before another outdates that one.
We first meant to call a night late if it passes over a night whose filter passes it. But with `night >= n - 7`, the ninth night is such a one for the first.

## Roll-ups

Since 0.20.0 a late night also outdates a run that reads tables other than its own. The question is how to tell it from a further night.

| Sign | Outcome |
|---|---|
| The roll-up's filter has an upper end that the night passes | `amount < 0` has one, so every night would outdate that report. |
| The night is behind another that was published before the roll-up started | Chosen. The other need not be among those that it read: January's total may run after the first of February. |

Plain nights have no filter that orders them, so the days in their keys do too, among keys that begin alike. That is a guess, but it decides only whether a table that really lacks rows is called stale.
Keys of the same day are not ordered, or each hourly run would outdate the last hour's report. So a further depot of the latest day, and nights such as `monday`, still outdate nothing.
The days do not order a table's own nights. The guide's pipeline reads its own tables without a filter, and every late depot would make all later nights stale.

The first version never ended for a late night that reads its roll-up: each repair of that night counted as a new cause. Now only its corrections do.
`anyHistoryIsRepairedInTheAdvisedOrder` has random days for that, and held for 400 seeds, as did `RecomputedTablesTest`.

## What was deleted, and what is left

The tests whether a replaced run had been read and whether a path singles out a later night are gone. We did not trace which columns a replaced table went into: a stale table's rows may have been chosen by it, so only a constant would be safe.

A replacement that really uses the later nights of its own table does not follow their repairs. A correction of a run that is stale already passes for a repair if its files have the old sizes and fingerprints. That matters only inside a circle.

## The test

`RecomputedTablesTest` tells stories of late nights, corrections and filtered reports with three kinds of filter, and computes every table beside the ledger. After each step, all that would differ must be stale.
One round of the printed advice must repair it, with no repair refused, and nights in their order must make nothing stale. It held for 300 seeds of each kind, and the suite keeps 25.
