# Numbers repeated after a move and a restore without a backup

**Found by** an independent tester (a model).

**How it showed.** `INV` had gone on as `acme/INV`, which had sent out 4 and 5. The ledger and the warehouse were lost, and the operator passed over the numbers
on both sides, to 3 and to 5. A night whose key had lost its prefix then drew 4 and 5 again.

**Cause.** [A continuation is derived from the runs](../continued-series.md), and needs one series to be the later. Of two without a run, neither was.

**Fix.** Of two such series that both stand above 0, the further counts as the later.

**Cost.** Two separate series that were both started above 0 can need `series separate` a night earlier.

**What stays open.** Once the further series has had a run, the other looks like a new one that was started below it, and may draw. That is a known issue.

**Test.** `ProjectRulesTest`, and `ProjectLimitsTest` for what stays open.
