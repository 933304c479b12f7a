# A cast to TIMESTAMP_MS rounded into the next year

An independent tester (a model) found it in 0.9.0. It did so only beside a cast to TIMESTAMPTZ.

**Cause.** Two mends undid each other. `ZonedNanoseconds` sent the cast by way of microseconds, past the cast that cuts.

**Fix.** That mend leaves such casts alone, and `NanosecondCasts` also cuts to TIMESTAMP_S.

**Test.** `MendsTest`.
