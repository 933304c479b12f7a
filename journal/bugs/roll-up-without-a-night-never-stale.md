# A roll-up that opened no night never went stale

An independent tester (a model) found it in 0.18.0. A rebate stayed 0.00 for 30.00 after a correction passed its filter, if a check read the same view.

**Cause.** The record had the bounds of the tables that one filter had opened, and the columns of a second, which was derived from a source without files and had none.

**Fix.** The record has one filter, in which no source's size has a say, and nothing about what was opened. An older record without columns rules nothing out.

**Cost.** None.

**Test.** `CarriedBalanceTest.aRollUpThatOpenedNoNightGoesStaleWhenACorrectionPassesItsFilter`.
