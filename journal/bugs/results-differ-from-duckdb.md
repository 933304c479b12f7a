# Results and refusals that DuckDB 1.5.1 does not have

Independent testers (models) compared with stock DuckDB 1.5.1. All causes are changes in the embedded 2.0.

| Difference | Outcome |
|---|---|
| `round_even` of a DOUBLE gave other cents | A macro in every database has the formula of 1.5 |
| `epoch_ms` rounded into the next month | The same. `ExprReader` drops the branches for other types, so plans stay plain |
| A window ordered by `random()` was refused | DuckDB is shown a failing cast in its place, and the plan gets the draw back |
| 1,000 CTEs counted as nesting | DuckDB's depth is 1,300, and the limit of 1,000 CTEs is named |
| `round_even` of a DECIMAL; FLOAT to DECIMAL | Listed: 1.5.1 has the inexact value |
| The width of a sum of DECIMAL(18), the zone in `to_json`, names without an alias | Listed. The values are equal, no setting restores them, and later types and names are bound from them |

Cost: published `round_even` and `epoch_ms` values can differ from those of 0.4.0. Tests: `AsReleasedTest`.

## The listed differences

Each was then tried against 1.5.1 itself. No macro can hide an aggregate or a function of any number of arguments, so `ReleasedCalls` rewrites such a call
in the statement's text, if its plan has one that would differ.

| Difference | Attempt | Outcome |
|---|---|---|
| `median`, `list_median`, `mad` and `quantile_cont` of DECIMAL | 2.0 has the formula that 1.5 uses for up to 18 digits, but on wider types, and the other way round. The call is made on the units in the other kind of type. | Equal in 1,884 quantiles of up to 18 digits. Of 3,768 wider ones 25 differ, where 1.5.1 cuts a rounding error: it gives 3.92 for two values of 3.93. |
| The same in a macro or `PIVOT` | The rewritten call has three aggregates. `PIVOT` allows one, and a macro that is called with `OVER` must have one. | Listed. So is `mad` of a wide DECIMAL, whose inner median the DOUBLE does not cut |
| `concat_ws` of a list | Each argument is cast to text | Equal |
| `fill` | The formula of wide types, and the floor of the DOUBLE | Neither matched. 1.5.1 floors in the first 2,048 rows and not later, and continues -10, -21 backwards with -17 for -6.3. |
| The width of a sum of DECIMAL(18) | A macro that hides `+` and narrows the result | It binds, but a macro sees only the result's type, and `DECIMAL(18,4) + DECIMAL(18,2)` has the same as a true `DECIMAL(20,4)` plus a small number |
| The zone in `to_json` | By way of TIMESTAMPTZ_NS | That has the run's zone too |
| `round_even` of DECIMAL | Compared with exact arithmetic | 1.5.1 is wrong for 590 of a million amounts, such as 1.005 |
| FLOAT to DECIMAL | The same | 1.5.1 makes 1234567.52 of the exact 1234567.5 |
| A NaN's sign in files | No dictionaries in a file that DuckDB writes, if it has a floating-point column | Kept, and the reference's check of its own files is strict again |
| `%G` with the year 27 | Did not repeat; only `99-53-7`, which falls into the year 100, passed | Fails too |

The wrong guess was that both versions round a wide quantile. The first test data had only even gaps, and matched.

Cost: a quantile of a wide DECIMAL is computed twice. A narrow and a wide median of 15 million rows, on two workers of 700 MiB, took 16 s instead of 9 s in one run each on a busy machine.
Tables that have both a nested and a floating-point column lose their dictionaries and can be larger, which was not measured.
