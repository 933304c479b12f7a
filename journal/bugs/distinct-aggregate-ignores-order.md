# A DISTINCT aggregate ignored an inner order

An independent tester (a model) found it in 0.9.0. `string_agg(DISTINCT n, ',')` over rows sorted by `n` gave `10,100,9`.

**Cause.** DISTINCT allows no sort key but its arguments, so `AggregateReader` dropped all others. Here the argument was the cast of `n`.

**Fix.** Such a call now takes the first row of each value, by a `row_number` and a filter, and then follows any order. A window over a
whole partition does the same. That costs one more sort. A sliding frame still sorts by value, since a value's first row differs from frame
to frame.

**Test.** `OrderAndIdentityTest`.

**Wrong guesses.** Looking through the cast would have mended only the tester's case, and no order on another column.
