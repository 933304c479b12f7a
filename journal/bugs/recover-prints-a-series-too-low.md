# `recover` printed a series too low

**Found by** an independent tester (a model).

**How it showed.** A backup had the logbook from before a `void`, and the night that took its numbers. `recover --accept-loss` said that the series goes on after 1, though 2 was published. No number repeated,
but the runbook has the operator compare that line with the last number that was sent.

**Cause.** A series is shown only up to the first number of a committed run. For a moment the void run is committed again, behind a later one.

**Fix.** A series is never shown below the numbers of a published run.

**Test.** `CustodyOnEachStoreTest.aVoidRunDoesNotTakeItsNumbersBack...`.
