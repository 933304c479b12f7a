# A correction that moved a night made nothing stale

An independent tester (a model) found it while checking 0.19.0, and 0.18.0 has it too. Nights 1 and 3 ran, and night 2 was made up for with the day of night 9. Its correction to day 2 outdated nothing, so night 4 carried 300.00 for 400.00.

**Cause.** A correction counted as a late night only if the run that it replaced was one. Night 3 had never been shown that run either.

**Fix.** A correction also counts if its filter's end differs from that of its line's first run, and lies before another night's.

**Cost.** One more comparison for each correction of a carried table. It was not timed.

**Test.** `CarriedBalanceTest.aCorrectionThatMovesANightBeforeAnotherOutdatesThatOne`.
