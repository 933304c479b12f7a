# A lambda, `even` and `median` took exact numbers for true DOUBLEs

**Found by** an independent tester (a model).

**How it showed.** Bills were a cent low without a refusal, for 66 of 1,200 prices: `[round(x - x / 1.2, 2) FOR x IN rounded_prices]`, and a rounded `list_reduce` that divides DECIMALs. So were 35 with `median(cents) / 100` in a formula, and `even` of a quotient was 2 too high for 74.

**Cause.** A lambda's body becomes a text before the origins of its arguments are known, so its DOUBLE parameters count as true ones, and the call refused only unrounded quotients. `even` gives a DOUBLE, so it was not taken for a rounding. The median of integers was a statistic like any other.

**Fix.** The body is judged a second time, as if its DOUBLEs were rounded quotients, and a comment in its text has the result. A bill is refused if they are, or if `list_reduce` has made them of exact numbers. `even` of a quotient is refused in a bill. The median of integers is whole or a half, so it is read by its digits.

**Cost.** Those refusals, which name `inexact`.

**Test.** The rows of `TwinsTest` with `FOR x`, `list_reduce`, `even` and `median(n)`.
