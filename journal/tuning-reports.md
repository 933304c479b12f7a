# Making ordinary reports quick

## The problem

[Twenty reports](star-reports.md) took 44.5 s against DuckDB's 27.5. Each was profiled, and its plan read as it had run. Four of them held two thirds of the gap, and in
each the plan did needless work. Figures here are CPU seconds of a second run on 4 workers of 2 slots, on a loaded machine. They are single runs, and the scan, the joins and the
estimates were changed at the same time, so only large steps mean much. Changes in one row were not timed apart.

| Report | What was wrong | Change | Before | After |
|---|---|---|---|---|
| 05 | 7 million rows were cut into ranges and sorted twice, for 2,400 to be kept. | `JoinTotals`, `TopRanks` and `RankBounds` | 47 | 16 |
| 08 | One `string_agg(DISTINCT)` sent 24 million rows to DuckDB. | `GroupDistinctValues` | 30 | 14 |
| 08 | A supplier's name was copied and compared for each row. | Dictionaries for a join table's texts, hashed codes, and counts of only the rows that a filter passes | 14 | 9 |
| 02 | Each of eight grouping sets read all rows. | `RollUpGroups` | 29 | 16 |
| 02 | Each set then had its own exchange. | One exchange by the DISTINCT value, even if a value is hot | 16 | 13 |
| 17 | Two quantiles took all calls to DuckDB, which called Java back for each row's statistics. | `HeldQuantiles`, and `date_diff` in Java | 22 | 15 |
| 01 | Each of five sets read all rows. | `RollUpGroups` | 16 | 12 |
| 18 | Products' texts were joined to each sale, and then hashed. | `AggregateBeforeJoin` | 6.6 | 3.4 |

## Choices

**Totals are joined.** Merging two windows with one `PARTITION BY` would have saved one sort, but still ranked all rows. A total of a few large partitions is instead an aggregate that
is joined above the other windows, so the filter on the rank reaches its window. Each task keeps a heap of the best values so far, and sorts only the rows that reach it. That drops rows
by their order of arrival, but only ones that the filter would drop.

**Quantiles run in Java only on rows that are held.** An ordinary aggregate survives a shortage by keeping its known groups, which fails if they grow. `KeyedQuery` already holds rows and splits them by
key, so it tries Java first and DuckDB next. `arg_max` needs one row a group, and is an ordinary accumulator.

**Groups are found by codes.** Where each key column has a narrow range or a lasting dictionary, `KeyCodes` remembers a key's group across batches: in an array if the codes are few, else in a table of codes.
Runs of equal keys are looked up once.

## What gained nothing

- Grouping in each task by the keys and a clustered `DISTINCT` value (`b0786eb7`, taken back in `dcf11c5d`). It sent 7 million rows for 22, but 04 went from 9.9 to 11.1 and 07 from 15.0 to 16.2. A new group costs as much as sending three rows.
- `arg_min` in Java and skipping the sort of sorted rows left 15 at 12. What DuckDB had taken went to comparing and joining texts.
- A partial aggregate by three keys kept nine rows in ten and spilled in 10. It is no longer made where the estimate itself leaves three quarters.
- Leaving clustered rows where they lie took 14 from 6 to 12, and 19 from 12 to 18, since later steps lost the exchange that they had shared. It now yields to such an exchange.

Three mistakes were caught by tests or a second reader. A merged `count_if` of no values became 0, where DuckDB gives NULL. A `date_diff` of a value that Java lacks was restated for ever. Subtotals by two equal keys failed to plan.

## Where it stands

Seconds of each pass in turn on the same 8 cores, with the median CPU seconds in brackets and equal rows throughout. The build has the changes up to `457c6a47`. The machine's other cores
were overloaded, with a load average above 100.

| Report | Reckon | DuckDB 1.5.1 | Ratio |
|---|---|---|---|
| 01_margin_rollup | 3.05, 1.84, 1.82 (11.4) | 2.43, 2.33, 2.49 (16.4) | 0.76 |
| 02_channel_cube | 2.02, 1.66, 1.73 (9.6) | 2.60, 2.95, 2.79 (19.5) | 0.62 |
| 03_year_on_year | 1.08, 0.94, 0.77 (4.3) | 1.19, 1.04, 1.12 (7.2) | 0.84 |
| 04_like_for_like | 1.58, 1.28, 1.24 (7.8) | 1.06, 1.16, 1.13 (7.5) | 1.13 |
| 05_top_products | 2.45, 2.37, 2.51 (14.1) | 2.58, 2.39, 2.24 (17.0) | 1.03 |
| 06_cohorts | 1.13, 1.05, 1.00 (6.6) | 0.97, 0.89, 0.85 (6.0) | 1.18 |
| 07_customer_scores | 4.20, 2.61, 2.52 (14.6) | 1.78, 1.65, 1.81 (10.2) | 1.47 |
| 08_supplier_returns | 1.62, 1.26, 1.43 (8.6) | 1.54, 1.70, 1.72 (12.3) | 0.84 |
| 09_budget_variance | 0.98, 0.80, 0.76 (4.4) | 0.78, 0.76, 0.83 (5.5) | 1.03 |
| 10_stock_cover | 1.06, 1.01, 1.07 (4.5) | 0.54, 0.56, 0.57 (3.3) | 1.89 |
| 11_stockouts | 1.12, 0.96, 0.90 (5.4) | 1.04, 1.10, 1.07 (6.2) | 0.90 |
| 12_unusual_lines | 1.09, 0.84, 0.81 (3.8) | 0.49, 0.48, 0.46 (2.8) | 1.75 |
| 13_lapsed_customers | 1.21, 1.04, 1.05 (4.9) | 0.61, 0.73, 0.64 (3.1) | 1.64 |
| 14_bought_together | 1.05, 0.94, 0.91 (5.0) | 1.27, 1.35, 1.28 (9.1) | 0.73 |
| 15_web_visits | 3.16, 1.58, 1.62 (10.6) | 1.90, 1.79, 1.81 (10.8) | 0.90 |
| 16_attribution | 1.45, 1.05, 1.10 (6.5) | 0.59, 0.63, 0.62 (3.5) | 1.77 |
| 17_order_values | 2.65, 2.25, 2.18 (13.5) | 1.38, 1.36, 1.38 (9.5) | 1.63 |
| 18_abc_moves | 0.99, 0.84, 0.84 (3.5) | 0.86, 0.86, 0.84 (5.5) | 0.98 |
| 19_repeat_purchases | 1.98, 1.79, 1.81 (11.9) | 2.32, 2.48, 2.25 (15.2) | 0.78 |
| 20_brand_scorecard | 1.09, 0.98, 0.95 (3.8) | 0.32, 0.35, 0.34 (2.0) | 2.88 |
| **Sum of the medians** | **27.6** (155) | **26.4** (173) | **1.05** |

**The target is missed by 5%**, where it was missed by 62%. The first passes took 35.0 s against 26.2, and those of 01, 07 and 15 were on a new cluster. Reckon now uses fewer CPU seconds than DuckDB,
but keeps 5.6 cores busy where DuckDB keeps 6.5.

For the slow cases the last column is the median over the target. Four that missed under the heaviest load were timed again, and both rows are shown. `little-memory` has 2g here.

| Case | Reckon | DuckDB 1.5.1 | |
|---|---|---|---|
| `distinct-rows/control` | 2.02, 1.77, 1.53 (9.5) | 1.84, 1.76, 1.54 (8.8) | 0.71 |
| `distinct-rows/distinct` | 1.80, 1.78, 1.84 (8.8) | 1.52, 1.64, 1.90 (8.5) | 0.77 |
| `few-keys-many-rows/one_task` | 2.43, 1.51, 1.41 (10.1) | 1.14, 1.06, 1.11 (7.5) | 0.89 |
| `few-keys-many-rows/wrong_side` | 0.40, 0.37, 0.35 (1.9) | 0.21, 0.22, 0.21 (1.4) | 0.66 |
| `hot-after-join/first_value` | 6.61, 4.18 (30.4) | 2.71, 2.53 (15.0) | 1.51 |
| `little-memory/dedup` | 6.21 (41.8) | 6.61 (45.4) | 0.73 |
| `little-memory/join` | 7.29 (50.3) | 4.21 (28.8) | 1.31 |
| `little-memory/number` | 9.15 (64.1) | 6.23 (38.9) | 1.13 |
| `pairs-before-test/prices` | 1.77, 1.39, 1.22 (5.1) | 1.88, 2.34, 1.80 (7.5) | 0.52 |
| `raising-filter/abs` | 0.91, 0.72, 0.59 (1.6) | 0.08, 0.11, 0.21 (0.2) | 1.64 |
| `raising-filter/abs` | 0.32, 0.18, 0.20 (0.7) | 0.05, 0.04, 0.04 (0.1) | 0.56 |
| `raising-filter/control` | 0.35, 0.33, 0.40 (0.9) | 0.06, 0.08, 0.08 (0.1) | 0.87 |
| `running-values/control` | 1.25, 1.30 (5.1) | 1.51, 1.66 (7.2) | 0.56 |
| `running-values/lag` | 2.55, 2.14 (11.8) | 1.93, 2.12 (13.5) | 0.83 |
| `running-values/running_sum` | 2.55, 2.45 (12.3) | 2.78, 2.76 (17.4) | 0.67 |
| `running-values/sliding` | 2.95, 2.12 (14.2) | 13.01, 11.45 (80.2) | 0.16 |
| `sample-blind/broadcast` | 5.35 (25.0) | 3.11 (12.4) | 1.28 |
| `sample-blind/empty_dedup` | 3.09 (13.7) | 4.58 (19.3) | 0.51 |
| `sample-blind/empty_number` | 3.89 (20.3) | 4.04 (14.8) | 0.73 |
| `small-run/count` | 0.44, 0.20, 0.29 (0.7) | 0.01, 0.01, 0.01 (0.0) | 0.92 |
| `sorted-calendar/query` | 1.28, 1.08, 1.00 (6.9) | 0.77, 0.82, 0.77 (5.0) | 0.86 |
| `spread-and-mean/control` | 1.53, 1.56, 1.06 (5.1) | 1.25, 1.44, 1.04 (4.5) | 0.82 |
| `spread-and-mean/double_sum` | 1.52, 1.48, 1.43 (5.4) | 0.73, 0.87, 0.86 (3.3) | 1.07 |
| `spread-and-mean/double_sum` | 0.79, 0.69, 0.62 (4.3) | 0.42, 0.44, 0.46 (2.8) | 0.81 |
| `spread-and-mean/stddev` | 2.69, 2.05, 1.82 (7.3) | 1.58, 1.46, 1.34 (4.7) | 0.97 |
| `text-keys/finest_first` | 1.81, 1.68, 1.31 (6.1) | 0.83, 0.78, 0.80 (4.0) | 1.29 |
| `text-keys/finest_first` | 0.99, 0.82, 0.72 (5.1) | 0.47, 0.56, 0.48 (3.3) | 0.91 |
| `text-keys/rollup` | 1.25, 1.24, 1.21 (5.7) | 1.21, 1.05, 1.29 (6.8) | 0.68 |
| `tuple-in/query` | 0.79, 0.44, 0.49 (1.3) | 0.01, 0.02, 0.01 (0.0) | 1.57 |
| `tuple-in/query` | 0.47, 0.32, 0.30 (0.6) | 0.01, 0.01, 0.01 (0.0) | 1.03 |
| `unnest/group` | 4.86, 4.75 (26.3) | 2.96, 2.37 (15.5) | 1.32 |
| `unnest/window` | 2.79, 3.84 (16.9) | 5.84, 6.71 (33.8) | 0.41 |

On workers of 400m, a few commits earlier and under a profiler, the three `little-memory` cases took 20.6, 33.3 and 59.5 s: 3.3, 4.6 and 6.5 times as long, where the target is three. Those rows were not compared.

## Left

- `little-memory` is as it was, and 47% of its profile is the collector. The ways on are in [the earlier entry](java-operators.md#left).
- Three `ntile`s over all rows each move all columns twice (07). Ranking only the keys and joining back would move a fifth of the bytes.
- Subtotals of DOUBLE still read all rows for each set, since exact states can be merged only into a result. Quantiles of decimals are DuckDB's.
- Texts that are unique in a large dimension are copied for each fact (05). A proof that the join's key is unique would let them be joined after the aggregate.
- An aggregate of millions of groups spends its time missing the cache and doubling arrays. Splitting its rows by hash first was not tried.
- These reports are now tuned for, so the next test of unseen SQL needs new ones.
