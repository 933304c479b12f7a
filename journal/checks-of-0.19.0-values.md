# The check of 0.19.0's values

An independent tester (a model) read [the fractions in the plan](fractions-in-the-plan.md), and tried 175 small pipelines on 1,200 prices. Each was bound as a bill and given to the reference run, against integer arithmetic in DuckDB 1.5.1. Five finds were then shown with the commands, four of them on a cluster.

**Held.** Correlated and lateral subqueries, ASOF and range joins, `IN`, set operations, `CUBE`, `DISTINCT ON`, windows, divisions by zero, DECIMAL(38, 18) and variables gave exact values and the right rows. No quotient passed the audit of whole statements, in 14 forms. `entropy` agreed with DuckDB to nine digits.

**Mended.** [A macro's default](bugs/default-of-a-macro-loses-its-fraction.md), [lambdas, `even` and `median`](bugs/lambda-takes-exact-numbers-for-true-doubles.md), [the reference of a bill](bugs/reference-runs-a-bill-that-a-run-refuses.md) and [`to_timestamp`](bugs/instant-from-milliseconds-is-refused-in-a-bill.md).

**Open,** in `LostFractionsTest`. The audit fails closed for quotients, but open for exact numbers that become DOUBLEs without a division, since an unknown function of them counts as a true DOUBLE. Calling those lost would refuse every rounded statistic, so it needs a list of its own. Some sound SQL is refused as well.

**Changed tests.** `ExactCentsTest` accepts a refusal of its whole form, so it no longer shows that a whole statement without a quotient runs; one row of `TwinsTest` does. The three changed rows follow the documented refusals.

**Not tried.** Keys that are quotients under spilling or faults, and new cases for TIMETZ, `diff` and `many-nights.sql`, whose earlier cases hold.
