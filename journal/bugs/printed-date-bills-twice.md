Superseded by [billing once by declaration](../billed-once.md).

# Yesterday's rows were billed again under a date that is only printed

**Found by** the generator of weeks (seeds 7049, 7061, 7069, 7121, 7144, 8052, 8056 and 8063), by reading, and by an independent tester (a model).

**How it showed.** Exit 0 and a second bill under Tuesday's date for Monday's CSV beside new rates or with a new column, for its correction, for one stale file, and for a filtered night of over 4 million rows.
So too for a correction with the same `day` and a new `run_date`, and for a month's roll-up under another label once a night was added.

**Cause.** Times of CSV are sampled as the number that their digits spell, and the test for a day took that for days since 1970. Any other date ended the comparison unless all was the same,
even if a second date was equal. Files were compared only under equal variables.

**Fix.** Under a variable in no filter, a run is refused if it keeps the times of the other night's day, if its largest source is unchanged and no reference table, or if it repeats a file.
A date is a label if the runs share another.

**Guessed wrongly.** The first form took any unchanged largest source for the events. By reading, that refuses readings beside larger contracts, and monthly fees beside usage that shares their customers.

**Cost.** One `--again` for a file that is due every night, and for readings without a date of their own beside a second date that never changes. None if two such nights are published.
A night of over a hundred files with a printed date reads the records of up to 32 runs at its commit. That was not timed.

**Test.** `LabelsTest`; `Week` now plays stale files under printed variables too.
