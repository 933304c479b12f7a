# A constant lost its century beside a call that needs a zone

- **Found by** the engineer, from a gap that [folded casts](../folded-casts.md#what-goes-past-it) had noted without an example.
- **How it showed.** Beside `time_bucket(INTERVAL 1 DAY, ts, 'Europe/Berlin')` or a TIMETZ `AT TIME ZONE`, `year('04/01/27 10:00'::TIMESTAMPTZ)` was published as 4, and `BST` was read as Bangladesh.
- **Cause.** Such constants are checked in a copy of the statement without zones. Those calls do not bind there, so later constants were never seen.
- **Fix.** The copy has a `time_bucket` and a `timezone` that bind. If some other call keeps it from binding, each constant of the statement and its macros is bound alone, which misses a text that reaches its cast through an alias or a parameter.
- **Test.** `TextCastsTest.aConstantIsSeenAfterACallThatNeedsAZone`
