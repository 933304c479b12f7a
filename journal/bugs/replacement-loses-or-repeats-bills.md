Superseded by [billing once by declaration](../billed-once.md).

# `--replaces` lost bills, repeated them, or could not be used

**Found by** an independent tester (a model).

**How it showed.** A replacement without the table `billed`, or a table of rates in place of a night of 0.2.0, had the next night bill again. One under February's key stood in two months.
A correction billed a retired night's rows. Rows whose only bill was replaced could not be billed. A night whose record was lost could not be replaced.

**Cause.** One common table was all that was asked, and not even that of old runs. Replaced runs stayed rivals whatever replaced them, and retired ones never were.

**Fix.** `Replacements` refuses each of those with its way on. A replaced run is a rival unless its replacement is another night. Showing a replacement only under the key that it replaces
was rejected: stored replacements would drop out of the paths that leave them out. Nights without that record count as the same.

**Test.** `ReplacingTest`, `WeekTest`, `UpgradeTest`.

## After 0.5.0

**Found by** its known issues (F18, F19), and an independent tester (a model).

**How it showed.** `--replaces` hid another night without a word if no variable named the day, if that night was of 0.4.0, or if the new run was a holiday or had the same meters. A correction took
out a row that a later night had left out: as a second correction, an empty one, at another amount, or in a large night. Two readers counted one replacement, each under one of its keys. A replaced run stopped counting while its replacement could still be made void.

**Cause.** Both checks passed whatever they could not compare, and one looked only at runs after the latest replacement. Each reader was resolved alone.

**Fix.** Another date is refused unless the rows are surely the same. Without a date, other rows need a key that continues the old one. A correction that lacks any row is refused for every later night that the
samples cannot rule out. Two such readers are refused, and one reader with both paths counts it once. A replaced run counts until its replacement is visible.

**Cost.** A correction that takes rows out of a large night with random ids always needs `--again`.

**Test.** `ReplacingTest`, `SecondBillsTest`.
