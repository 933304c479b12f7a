# `--replaces` lost bills, repeated them, or could not be used

**Found by** an independent tester (a model).

**How it showed.** A replacement without the table `billed`, or a table of rates in place of a night of 0.2.0, had the next night bill again. One under February's key stood in two months.
A correction billed a retired night's rows. Rows whose only bill was replaced could not be billed. A night whose record was lost could not be replaced.

**Cause.** One common table was all that was asked, and not even that of old runs. Replaced runs stayed rivals whatever replaced them, and retired ones never were.

**Fix.** `Replacements` refuses each of those with its way on. A replaced run is a rival unless its replacement is another night. Showing a replacement only under the key that it replaces
was rejected: stored replacements would drop out of the paths that leave them out. Nights without that record count as the same.

**Test.** `ReplacingTest`, `WeekTest`, `UpgradeTest`.
