# `to_timestamp(ms / 1000)` was refused in a bill

**Found by** an independent tester (a model), before the release.

**How it showed.** The usual way to read milliseconds since 1970 was refused as a text of an unrounded quotient.

**Cause.** The audit refuses every function that makes another type of a quotient.

**Fix.** `to_timestamp` takes the nearest microsecond, so it is exempt. Intervals from a quotient still need `inexact`.

**Cost.** None.

**Test.** The row of `TwinsTest.aBillIsExact` with `to_timestamp`.
