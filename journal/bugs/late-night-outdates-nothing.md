# The correction of a late night made nothing stale

An independent tester (a model) found it in 0.18.0. The nights ran as 1, 3, 2, and 3 was replaced to take 2 in. After 2 was corrected, night 4 had 400.00 for 310.00. The late night itself had not made night 3 stale either.

**Cause.** Night 2's wildcard showed night 3, so it counted as built on it, although its filter ruled that night out.

**Fix.** A run records its filter, and builds on another only if that may pass its rows. The filters also give the order of the nights, so a late one outdates those after it. [The rule](../stale-by-one-rule.md) has the design.

**Cost.** A few comparisons in each run's record.

**Test.** `CarriedBalanceTest.aLateNightOutdatesTheNightsAfterItAndSoDoesItsCorrection`, and `RecomputedTablesTest`.
