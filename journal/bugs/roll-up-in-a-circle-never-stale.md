# A replaced roll-up that nights read never went stale

An independent tester (a model) found it in 0.18.0. The year had 200 for 110 after a night's correction.

**Cause.** A replacement was spared by every later run that builds on it, so that repairs end.

**Fix.** It is spared only what is no news to it. [The rule](../stale-by-one-rule.md) says what that is. Our first version told a correction from a repair by the hash of paths and sizes, and the tester's case, a file of the same size, still failed. It now takes the digest with the fingerprints.

**Cost.** Two pipelines in a circle may take two rounds of repairs.

**Test.** `StaleTablesTest.rollUpThatNightsReadGoesStaleWithTheirCorrectionsButNotByItself` and `rollUpInACircleFollowsTheRepairsOfItsNights`.
