# An outage of the store refused a submission with hours to spare

**Found by** a reviewer (a model), from the code.

**How it showed.** With the warehouse moved away, `run --deadline 3m` was refused within 25 s.

**Cause.** Admission held only for throttling and silence. A queued run was also held for a store that cannot be reached or is not mounted.

**Fix.** A submission with a deadline is held for all of these. One without is still refused: see [patience](../one-patience.md).

**Test.** `PassingFaultsTest.aSubmissionWithADeadlineWaitsForAWarehouseThatIsNotMounted`, which was an expected failure.
