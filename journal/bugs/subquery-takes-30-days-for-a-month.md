# A subquery took 30 days for a month

An independent tester (a model) found it in 0.9.0. A contract that is billed every 30 days got the 12 dates of a monthly one.

**Cause.** A correlated subquery runs once for each distinct outer value, and the two intervals are equal. DuckDB 1.5.1 is wrong too.

**Fix.** `ExactDomains` adds the value's text wherever such a column of the domain is a key. That also parts 0.0 from -0.0. Statements that
run whole and the reference run have no such plan, so `PlannedOnly` refuses a correlation by an interval there.

**Test.** `OrderAndIdentityTest`.
