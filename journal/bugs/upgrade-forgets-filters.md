Superseded by [billing once by declaration](../billed-once.md).

# Nights of earlier releases were billed again under another date

**Found by** an independent tester (a model).

**How it showed.** After an upgrade, exit 0 and a second bill for a depot's stale file of a night of 0.5.0 or before, under the next printed date. So too for a whole night of 0.6.0, under a later `until` after a dedup.

**Cause.** Those nights lack the hashes of filters or of bounds, and what could not be compared counted as another filter.

**Fix.** A repeated file counts unless the filters are known to differ. A run that has only upper bounds takes all rows up to them, whatever the other night's filters were.

**What is left.** A night of 0.6.0 has one hash for all such constants. If the pipeline has any other beside the bound, a later `until` looks just like a next day that an equality picks, as in the settlement.

**Cost.** One `--again` after the upgrade, if a pipeline picks its day after a dedup from files that overlap with those of a single earlier night.

**Test.** `SecondBillsTest.aFileOfANightWithoutFiltersIsKnownUnderAnotherDate`, `aNightWithoutBoundsIsKnownUnderALaterEndButNotUnderAWindow`. What is left is expected to fail in `KnownFormerNightsTest`.
