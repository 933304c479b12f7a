# Twenty reports that nothing was tuned for

## The problem

The planner and the operators were tuned on the settlement job, TPC-H and the slow cases, so those say little about the next user's SQL.
The target is that twenty new reports take no longer in total than in one DuckDB. This entry has their first timing, before any tuning.

A model wrote the reports and their generator, in `bench/slow/cases/reports`. It had read `docs/pipelines.md`, the runner, one slow case and a list of
the operators that had been slow, but none of the engine's code and no plan. No report was changed or dropped after its first run.

The input is a retailer's four years, in 630 MB of Parquet: 24.0 million order lines, 1.6 million returns, 8.2 million stock counts,
6 million page views and 235,000 budget lines, with five dimensions. One product has 5% of the lines, and 16% have no customer.
The calendar covers 25 years.

## The first timing

    bench/slow/run.py FOLDER reports

The engine is that of `3dcb3825`, with 4 workers of 2 slots and 2 GB, against DuckDB 1.5.1 with 8 threads, in turn on the same 8 of a Xeon's 32 virtual cores.
Reckon's time is the run's own, from its status, without the client's start. DuckDB's includes writing one Parquet file.
Other work loaded the other cores and shared the memory's bandwidth, so compare within a row. A new cluster was started four times, and so
the first pass of 01, 05, 09 and 15 is cold.

| Reports | 01 to 04 | 05 to 08 | 09 to 14 | 15 to 20 |
|---|---|---|---|---|
| Load average of one minute, before and after | 143, 120 | 142, 167 | 87, 52 | 52, 41 |

Seconds of each pass, with the median CPU seconds in brackets. The ratio is of the medians.

| Report | Reckon | DuckDB | Ratio |
|---|---|---|---|
| 01_margin_rollup | 3.06, 1.70, 1.61 (11.9) | 2.53, 2.34, 2.46 (17.9) | 0.69 |
| 02_channel_cube | 4.52, 4.27, 4.14 (26.7) | 2.88, 2.92, 2.83 (20.6) | 1.48 |
| 03_year_on_year | 0.86, 0.72, 0.69 (4.4) | 1.00, 0.99, 0.97 (6.8) | 0.73 |
| 04_like_for_like | 1.49, 1.45, 1.48 (9.8) | 1.10, 1.01, 1.14 (7.2) | 1.35 |
| 05_top_products | 11.02, 7.78, 7.64 (49.0) | 3.08, 2.72, 3.45 (19.1) | 2.53 |
| 06_cohorts | 1.59, 1.44, 1.35 (8.0) | 1.16, 1.15, 1.08 (6.6) | 1.25 |
| 07_customer_scores | 3.67, 3.42, 3.63 (18.6) | 2.08, 2.45, 2.51 (11.6) | 1.48 |
| 08_supplier_returns | 6.46, 5.92, 5.86 (32.7) | 2.16, 2.29, 2.58 (14.0) | 2.59 |
| 09_budget_variance | 2.09, 1.16, 1.01 (7.2) | 0.81, 0.67, 0.66 (4.8) | 1.73 |
| 10_stock_cover | 0.98, 0.96, 0.93 (5.3) | 0.49, 0.51, 0.51 (3.4) | 1.88 |
| 11_stockouts | 1.10, 0.92, 0.96 (6.0) | 0.80, 0.83, 0.88 (6.0) | 1.16 |
| 12_unusual_lines | 1.11, 1.08, 1.00 (5.5) | 0.46, 0.42, 0.41 (2.8) | 2.57 |
| 13_lapsed_customers | 1.42, 1.11, 1.09 (6.3) | 0.57, 0.55, 0.58 (3.2) | 1.95 |
| 14_bought_together | 1.23, 1.07, 1.02 (5.7) | 1.23, 1.24, 1.18 (8.8) | 0.87 |
| 15_web_visits | 3.71, 1.96, 1.90 (13.8) | 1.72, 1.61, 1.70 (11.8) | 1.15 |
| 16_attribution | 1.57, 1.10, 0.96 (7.0) | 0.62, 0.62, 0.62 (3.7) | 1.77 |
| 17_order_values | 3.94, 3.55, 3.36 (22.5) | 1.40, 1.37, 1.35 (10.1) | 2.59 |
| 18_abc_moves | 1.47, 1.24, 1.18 (5.9) | 0.77, 0.75, 0.78 (5.4) | 1.61 |
| 19_repeat_purchases | 2.17, 1.76, 1.84 (13.0) | 2.07, 1.95, 2.09 (15.0) | 0.89 |
| 20_brand_scorecard | 1.68, 1.56, 1.50 (7.7) | 0.34, 0.35, 0.37 (2.2) | 4.46 |
| **Sum of the medians** | **44.5** (267) | **27.5** (181) | **1.62** |

**The target is missed.** Reckon takes 1.62 times as long in total, or 2.02 times in the first passes (55.1 s against 27.3 s). The geometric mean of
the ratios is 1.55, and Reckon is the quicker in 4 reports. None was refused, and all rows of each report's last pass equal DuckDB's, DOUBLEs within a relative 1e-9.

While 05 to 20 waited for those cores, each was run once on shared ones to check its rows, which were also equal. Those times are not in the table.

## Likely causes of the five worst

These come from `explain --analyze`, read afterwards, and from running a report without one of its columns. Those were single runs on
shared cores, and nothing was profiled or fixed.

| Report | Likely cause |
|---|---|
| 20 | Not isolated. Most task time is the scan of the sales, of which two quarters in sixteen are needed, and next is the correlated count, which pairs some millions of rows on only ten departments before it counts them. |
| 17 | The quantiles keep the last aggregate from being made in part, so 8 million rows go to 64 uneven groups and spill. Without them it takes 16 CPU seconds for 22, so the grouping of 24 million lines by four keys is slow too. |
| 08 | One `string_agg(DISTINCT ... ORDER BY)` keeps all the aggregates from being made in part, so all 24 million rows are shuffled by text keys and spill. Without it: 12 CPU seconds for 35. |
| 12 | The subquery's semi join keeps 123,000 of 150,000 products, so it saves little, but makes the second scan of the sales wait for the first. The average then sends 1.9 million partial rows. |
| 05 | 7.1 million groups with three text columns are shuffled, and then cut into ranges once for each of two windows with the same `PARTITION BY`. All are ranked for 2,400 to be kept. Without the second window: 33 CPU seconds for 49. |

One wrong estimate recurs. A filter on the calendar is taken to keep the same share of the facts as of the calendar's 25 years, so 02, 10, 16 and 20 get
six or seven times the rows that were expected. The leader noticed it in the first three, and each time kept its plan.

Once the engine has been tuned on these reports, they no longer measure unseen SQL, and the next such test needs new ones.
