# Two minutes of errors 500 failed a night

An independent tester (a model) found it. Its deadline was half an hour away.

**Cause.** Only 502, 503 and 504 counted as an outage.

**Fix.** Every 5xx does, but for 501, which no wait mends.

**Cost.** One object that always gives 500 holds its run until the deadline or the idle hour.

**Test.** `StoreErrorsTest.internalErrorsThatLastAreAnOutage`.
