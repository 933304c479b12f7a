# Checks and errors that did not bite

Independent testers (models) found checks that returned rows and passed: with a CTE named `error(id)`, with `error('x') || id`,
which DuckDB binds to NULL, and with `ORDER BY error('x')`. An `error` was also skipped in a table that is replaced later, and in a view under a `TEMP` table.

All came from judging the SQL's text. `ErrorCalls` now asks the bound plan whether a check's result needs a call of `error`; if not, its rows count.
Asking only whether the plan has a call was the first idea, and misses unread columns. DuckDB's own calls, for a scalar subquery and in
`json_group_object`, do not count. A table that is stored but not published gets a check that reads it whenever its plan, or a view that it reads, has a call.
A call that DuckDB has dropped from any other statement is refused.

The first version read the formulas themselves, which folded `CASE WHEN getvariable('day') = '' THEN error(...) END` away and failed that check on its row.

In a check that runs whole on one worker, only a call in its select list or in a filter counts as needed; with any other, its rows fail the run.

Cost: a check is bound twice. Tests: `ChecksTest`.
