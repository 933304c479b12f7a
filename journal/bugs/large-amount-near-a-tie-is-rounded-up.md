# A large amount just below a tie was rounded up

**Found by** an independent tester (a model).

**How it showed.** Some hundred millions, divided by a rate with six decimals and rounded after a CTE, were a cent too high where stock DuckDB was right. So was a rounded `min` of such quotients.

**Cause.** A DOUBLE within 3.3e-16 of a tie is taken for the tie, which is safe only up to 14 digits, and a CTE's quotient was such a DOUBLE. The exact `min` ordered its fractions by their nearest DOUBLEs.

**Fix.** [The fraction passes through the CTE](../fractions-in-the-plan.md), as a text that sorts exactly as its value does. `min` and `max` are those of the texts.

**Cost.** None beyond that of the decision.

**Test.** `AmountTextTest`, and the row of `TwinsTest.aBillIsExact` that divides by 1.100001.
