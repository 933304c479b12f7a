# A check whose condition had a guard never failed on its rows

- **Found by** an independent tester (a model).
- **How it showed.** `SELECT id FROM t WHERE amount(amt) < 0`, where the macro is `coalesce(x, error('no amount'))`, returned a row, and the night was published. So did 0.4.0, and so did a guard in a column, a join or `HAVING`.
- **Cause.** Any needed call of `error` made a check one that fails only there.
- **Fix.** `Findings` turns the rule round: rows fail the run unless they provably say nothing. Either they hold only verdicts (`error` or one constant), or nothing between the files and the result picks rows.
- **Test.** `ChecksTest`. Two of its passing checks had an inner join, one with the guard in its condition, which is this bug; they have a left join now.

| Rule considered | Why not |
|---|---|
| Count the rows if each call is an operand of a comparison | Misses a guard in a column, and `CASE WHEN x IS NULL THEN error(..) ELSE x < 0 END` |
| Every row fails | Breaks `SELECT CASE WHEN bad THEN error(..) END FROM t`, which 0.5.0 documents |
| Look only at the check's own conditions | `SELECT id, amount(amt) FROM negative_invoices` would pass |

Cost: `SELECT id, CASE WHEN bad THEN error(..) END FROM invoices` now fails on its rows if `invoices` was filtered, and the message says to select only the call.
It has the same plan as the search in the table's last row, so one of the two must give way. Over a whole file it still passes, even if that file is a list of rejects.

A later tester found that verdicts read through a CTE counted as findings. `Verdicts` now follows CTEs.
