# A stale table's wrong value got it past a filter

An independent tester (a model) found it in 0.18.0. A balance said 200.00 for 550.00. A list of those above 500 was published empty, and a check of that limit passed.

**Cause.** The stale table's own bounds stood in for those of its repair.

**Fix.** They rule nothing out until it is repaired or allowed, and neither does its lack of rows. [The rule](../stale-by-one-rule.md) says why a repair in a circle still trusts them.

**Cost.** A reader of January's balances alone is refused while March's are stale.

**Test.** `CarriedBalanceTest.aFilterSparesAReaderUnlessTheCorrectionMayPassIt`, and `RecomputedTablesTest`.
