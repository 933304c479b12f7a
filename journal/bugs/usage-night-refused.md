Superseded by [billing once by declaration](../billed-once.md).

# A night of usage was refused as new rates

**Found by** an independent tester (a model).

**How it showed.** A night with one row for each customer, joined to the same few contracts, was refused every night.

**Cause.** It looks just like corrected rates beside the same events. See [the cases that cannot be decided](../same-night.md#what-cannot-be-decided).

**Fix.** It is still refused, but once: after `--again`, or with a variable for the day, later nights run.

**Test.** `DoubtsTest.usageBesideTheSameContractsNeedsAgainOnce`; `UndecidableNightsTest` has such a first refusal as expected to fail.
