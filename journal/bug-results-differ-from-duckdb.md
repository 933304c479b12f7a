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
