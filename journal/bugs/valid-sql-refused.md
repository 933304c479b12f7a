# Valid SQL that was refused

Found by random pipelines and by independent testers (models). Tests: `AsReleasedTest`, `ComparedTextsTest`, and for what is open `SqlLimitsTest`.

| SQL | Cause | Outcome |
|---|---|---|
| A recursive CTE with `USING KEY` | DuckDB cannot describe its plan | The keys are blanked out for the description, and the statement runs whole as written |
| `AT TIME ZONE` of a bare NULL or a TIMESTAMPTZ_NS | The guard found its type by adding an interval | It replaces the types by name |
| A text column compared with a number, in a statement that runs whole | No guard could reach it | [Guarded in the text](text-rounded-in-comparison.md), with some forms left |
| `TRY_CAST` of a constant to a type with a zone | DuckDB computes it as it binds, past every guard, so the statement was refused | Such a statement gets the guards in its text |
| `TRY_CAST('2027-01-04 10:00:00 Europe/Berlin' AS DATE)` was NULL | The pattern for dates knew offsets but no named zones | It gives the written date, as with an offset (`TextCastsTest`) |
| A cast in a key of a comma join, guarded through the other table | The key is computed before the join | Open. On paper: a key under `TRY` would drop bad rows in silence, and a cast after the join makes it quadratic if the other keys are few. |
| Numbers through a statement that runs whole;  `bitstring_agg` without bounds; sorting a MAP of intervals | | Open, not tried. Each is refused with a way on. |

## What is still refused

`SqlLimitsTest` has each of these. All fail with a way round, and none gives wrong rows.

- `bitstring_agg` without bounds has no one right answer: DuckDB takes them from the files' statistics, so bounds computed from the rows would give another string.
- In the reference, hiding `random()` in a lambda does not get it past the check of a window's order.
- The reference refuses every interval that a subquery takes from its outer query. So the random pipeline of seed 48 is compared only between two plans.
- Sorting by a MAP of intervals, and `USING` of a text and a number in a whole statement, have had no attempt.
