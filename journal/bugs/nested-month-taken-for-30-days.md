# A month in a list was taken for 30 days, and a join's key for a rank

- **Found by** an independent tester (a model), from DuckDB's own bug reports.
- **Cause.** DuckDB folds `[INTERVAL 1 MONTH]` to a constant that equals `[INTERVAL 30 DAY]`, and then computes one formula for both. In the reference,
  `top_n_window_elimination` fetched the wrong column by row id.
- **Fix.** Planned SQL now loses every optimiser that written SQL does. Both lose the three that merge equal formulas, and the three that scan a source twice. The cost has not been measured.
- **A wrong guess.** We expected `common_aggregate` to end it for aggregates, but the binder itself merges them, and the run and the reference agreed on the wrong day.
  Any constant spelling is folded again, so `NestedIntervals` refuses two such constants in a statement with aggregates. A test then showed a difference for windows too, so they count as well. `CASE` keeps them apart.
- **A second wrong guess.** We first looked for the constants in the text, and missed cast texts and a macro's arguments. Now the plan decides. Merged aggregates show there only as one that is used twice, so that is refused too, even if it was written so.
- **Tests.** `MendsTest`.
