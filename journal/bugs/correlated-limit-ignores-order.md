# A correlated LIMIT ignored a sorted view

An independent tester (a model) found it in 0.9.0. `(SELECT fee FROM tiers WHERE kg >= from_kg LIMIT 1)` billed the least fee, whatever the
view's order.

**Cause.** DuckDB joins the outer values, the domain, with the subquery's table. `JoinReader` let that join end the order, as one that the
user wrote does.

**Fix.** A join with a domain keeps the order of its other side.

**Test.** `OrderAndIdentityTest`, whose rows were worked out by hand.
