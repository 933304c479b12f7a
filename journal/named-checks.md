# Named checks, warnings, and where a failed check's rows go

## The problem

A tester (a model) had a check find 525 rows. The run showed two and kept none. Another billed 39 entities and held the 40th by hand: that run exited with 0, and nothing mentioned the held one.

## Names and warnings are only syntax

`Script` turns `CREATE CHECK c WARN AS q` into `CREATE TABLE c AS q`, and `CREATE CHECK c AS q` into a temporary table and the check `FROM c`. The binder, the planner and the reference run
know nothing more than the name in a report. Later statements can read a check, which the recipe for held entities needs.

The count of a warning's rows goes into the run's summary, which the ledger and the manifest already keep as JSON. So it outlasts a leader and a recovery without a new stored format.

## Keeping the rows

| Option | A calm night | A failing night | Verdict |
|---|---|---|---|
| Always write each check's rows as a hidden table | A file for each check, to be kept out of every manifest | The verdict can end the run before those files are finished | No |
| The leader judges at the commit, by counting those files | As above | Every table is finished first, and a bare check's failure still loses the rows | No |
| Submit a trial afterwards | Nothing | Pins the input anew, which may have been mended meanwhile | No |
| One more execution in the inquest, with the failing checks as its only outputs | Nothing | Their input is computed again, but for stored work | Built |

Only the last was built. The inquest already replans a failed run with its pinned input, and already outlasts a change of leader. If the last execution fails, the run ends with the checks' own report, as before.

**The cost is that a failing run ends later,** by up to the time that its checks took. Stored rows and checkpoints shorten that. With four million rows that are numbered in the order of a hash, on MinIO and four busy cores, the checks failed after 11.4 s and the run ended after 17.4 s (one run). So `waiting_for` has the report meanwhile.

A bare `SELECT` at first kept no rows. But that is how every existing pipeline writes its checks, the tester's too. To make it a temporary table like a named one would have changed
the plans of all calm nights, and the rules for `error`. So `BareChecks` takes its rows from inside the bound report, where they are packed into a struct to be shown. A report that runs whole in DuckDB has no such place,
and our first version then announced a trial without tables. The timeline of such a failed run is that of its last execution, which computed those rows.

The files then go to a trial of their own, by links or by the store's copy. That gave expiry, `output`, `show` and the label `trial_numbers_not_real` for nothing. Keeping the failed run's staging
would have kept all its half-written invoices for a day, and `output KEY` must go on failing for a failed key. The ledger records the trial before the copy, or the collector could take the files.

A wrong guess: a temporary table has exactly its columns. One with `ORDER BY` also carries the sort keys, and those came out in the kept rows. A named check's rows now have no order.

## Timelines

A leader remembered the timelines of 20 runs, so 21 trials erased a night's. A real run's is now written beside its other records when it leaves the scheduler, on another thread, so no night waits for it.
It is the API's JSON and not our records, so that later releases need not read old plans. Writing it before the commit would close the moment in which a leader's death loses it, but would put a large night's JSON on the path to publication.

## The finer rules in 0.17.0

- **A check that fails keeps all its rows for a day,** as a trial with a key such as `findings-3fa1c07e92bd`. `run` prints that key, and `reckon output` gives the rows.
  The table has the check's name, or one such as `check_at_line_7`. A check that `explain` marks "on one worker", such as a recursive one, keeps rows only if it has a name.
  They are computed once more before the run ends, from stored work where there is some. Meanwhile `status` shows the report, and `cancel` ends the wait. Their numbers are not real.

After another statement's error, or a broken unique index, the checks run again alone and are reported instead, up to the first that cannot be computed. `error` fails the run wherever it is reached, even with a message that is NULL.

A check that calls `error`, also through a macro, still fails on its rows. It may return rows only if it selects nothing but constants and
formulas that are `error` or one constant, such as `CASE WHEN total < 0 THEN error('negative') END`, or aggregates of those.

`error` also works in a column or the order of any table, including a `TEMP` or replaced one, and in the views that such a table reads. As in DuckDB, a value that no result needs, such as an unread
column of a view, is not computed. DuckDB takes `error('no rate for ') || zone` for NULL. A check that selects it and has no other call then fails on its rows. Any other such statement is refused, also if the formula is in a macro, or if its operand is a `CASE` with no result but `error`.
