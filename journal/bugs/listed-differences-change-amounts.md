# Differences from DuckDB 1.5.1 that the manual listed changed amounts

**Found by** a review (a model) of the manual's list and of the excuses in `differences.txt`.

| How it showed | Cause | Fix |
|---|---|---|
| `date_part(unit, day) // 2` was 2.5 for 2 | With a part from a column, 2.0 gives a DOUBLE. | `ReleasedArguments` |
| `unnest(string_split(code, ''))` lost the rows with an empty code | 2.0 gives an empty list. | The same |
| `substring_grapheme` from before the start gave fewer characters | 2.0 cuts the range. | The same |
| A DECIMAL quantile was a cent off in a `PIVOT`, by `list_aggregate` or of a constant list, and `concat_ws` of a constant list differed | `ReleasedCalls` saw only the plan, and ran the written form if its own did not bind. | It also reads the text, collects a list in a `PIVOT`, and refuses what it cannot rewrite. |

**Tests.** New rows of `AsReleasedTest`, with the values of 1.5.1. `EveryFunctionTest` now applies the rewrites, and has lost those excuses.

**Cost.** A DECIMAL median in a `PIVOT` holds each cell's values as one list. A statement that refers to a rewritten column by its
generated name is refused until the column has an alias.

**What lost.** A macro that hides `date_part` would stand in every `extract`, and change the plans of calls that were right.

## What stays listed

| Difference | Why |
|---|---|
| `parse_filename` and its kin with options from a column | 1.5.1 is wrong: a NULL in one row changes another row's result. |
| `substring_grapheme` with a negative length | 1.5.1 is wrong: it gives characters outside the range, and others for ASCII than for `äb`. |
| A wide DECIMAL as a DOUBLE | 1.5.1 missed the nearest DOUBLE for 43 of a million amounts in `DECIMAL(38,18)`. The sum of their rounded taxes was equal. |
| A collation in a struct; `list_contains([], NULL)`; `histogram` and the cosine of NaN | 1.5.1 is wrong. |
| A carry in `DECIMAL(18)`, the least integer `% -1`, and a few casts | 1.5.1 raises though the input is good and has one right answer. Restoring that would fail sound nights. |
| `to_json` of a TIMESTAMPTZ | It is the same instant. The text is in the run's zone, as a cast's is in both releases, so its first ten characters can name another day than in 1.5.1. No rewrite was found that reaches an instant inside a struct or a list. |
| `approx_count_distinct`; the last digits of `skewness` and `kurtosis`, and NULL for the `skewness` of equal values | Neither is exact. |

About 1,600 calls of list functions and every aggregate of one or two arguments were compared once by hand. They showed no other difference in a value, but for the order of `list_distinct`.
