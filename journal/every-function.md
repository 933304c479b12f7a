# Comparing every function with DuckDB 1.5.1

The move to DuckDB 2.0 changed `round`, and no test saw it, because the reference run embeds the same DuckDB. So CI needs an oracle from outside.

| Option | Why it lost or won |
|---|---|
| Stored results of 1.5.1 | They take about 100 MB, and a hash of them would not say what differs. |
| The old JDBC driver in the tests' process | Its memory could not be capped, and its crashes would end the other tests. |
| Python's DuckDB 1.5.1 in a process of its own | It was chosen. It is capped at 2 GiB, and the test is skipped without it. |

`functions.py` takes the functions of up to three arguments from the old release's catalog, so that nobody has to think of them. It adds casts,
mixed operators, date parts, formats and a few aggregates. That makes about 2,700 formulas, each on ties, bounds and bad arguments, and each side
takes about 20 s. `differences.txt` lists what may differ, and the test also fails if a listed difference is gone. It judges the embedded database,
and the random pipelines hold the Java operators against that.

The first attempt seemed to abort at `factorial`. In fact 1.5.1 corrupts its heap on a `coalesce` inside a `TRY` that catches an error. The
second attempt compared 519 formulas too few, because one internal error ends the database and the script took each later failure for a missing
function. It now opens a new database, and the test counts the formulas.

[What was restored](bugs/unlisted-differences-of-times.md) is in its own entry. So is [a later review](bugs/listed-differences-change-amounts.md) of what was only listed.
