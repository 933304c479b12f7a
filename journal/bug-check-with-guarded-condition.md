# A check whose condition has a guard never fails on its rows (open)

- **Found by** an independent tester (a model) of that fix.
- **How it showed.** `SELECT id FROM t WHERE amount(amt) < 0`, where the macro is `coalesce(x, error('no amount'))`, returned a row, and the night was published. So did 0.4.0.
- **Cause.** A check whose columns or conditions call `error` fails only when that is reached, as the manual says, since `WHERE CASE WHEN bad THEN error(...) ELSE true END` returns every sound row.
- **Fix.** None yet. Left to try: count the rows if every such call in a condition is an operand of a comparison.
- **Test.** `SqlLimitsTest.aCheckWhoseConditionGuardsItsInputWithAnErrorFailsOnItsRows`, expected to fail
