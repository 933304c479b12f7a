# A rounding made a report run out of memory

**Found by** an independent tester (a model), in two scripts. Release 0.15.0 published both reports.

**How it showed.** A `PIVOT` of `round(avg(amount), 2)` ran whole on one worker, "since it has the type BIGNUM", and failed with 200,000 customers.
`round(q / max(q) OVER (), 4)` failed on 1.2 million rows. Both ran without the rounding.

**Cause.** A PIVOT's text has room for one aggregate, so the edit packed three sums into a BIGNUM. And it wrote a rounded `max` as an `arg_max`, which no window spills.

**Fix.** In [the bound plan](../fractions-in-the-plan.md) a PIVOT is an ordinary group. Each call gets others of its own kind beside it: sums for a sum, and `max` of a text for `max`.

**Cost.** A `sum(DISTINCT q)` of a group has a window before it, which spills.

**Test.** `TwinsTest.aRoundingAddsOnlyCallsThatSpreadAndSpill`.
