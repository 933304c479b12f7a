# A filter on `date_trunc` of a DATE took the boundary day

An independent tester (a model) found it in 0.9.0. `date_trunc('hour', day) > DATE '2027-03-29'` kept 29 March, and `=` lost it.

**Cause.** DuckDB's optimiser turns the comparison into one of the column, and cuts the new bound to a DATE.

**Fix.** Every database has a macro that casts a DATE to TIMESTAMP first.

**Test.** `MendsTest`.
