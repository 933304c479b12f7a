# Variables and the clock, misread

Independent testers (models) found all four.

| Symptom | Cause | Fix |
|---|---|---|
| `query(getvariable('q'))` ran a variable as SQL | `query(` before any name passed for a CTE's column list | It must stand where no table function can |
| `--set État=BY` left `getvariable('état')` NULL | DuckDB ignores the case only of ASCII letters | Each spelling in the SQL is set |
| `day >= getvariable('day')` was refused beside a recursive CTE | The value was written as a VARCHAR, which takes no other type | It is a bare string |
| There, `ago()` read the worker's clock | DuckDB's macro calls the clock itself | It is written out. The list of built-in macros had two more, `pg_conf_load_time` and `pg_postmaster_start_time` |

Tests: `VariablesTest`, `RefusalTest`.
