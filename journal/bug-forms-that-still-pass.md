# Two forms still pass that should fail (open)

- **Found by** an independent tester (a model), as leads.
- **How it showed.** `printf('%d0', n)` passes the check for gaps, though `n || '0'` fails. `coalesce(NULL::INT, '2.60') = 3` is true, as in DuckDB.
- **Cause.** A format's text after the number is not examined. Only the casts of comparisons are guarded, not those that unify the branches of `coalesce`, `CASE` or `greatest`.
- **Fix.** None tried yet.
- **Test.** `SqlLimitsTest.whatWouldBeWrongFails`, expected to fail
