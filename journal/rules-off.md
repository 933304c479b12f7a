# Each rule off in turn

200 million events at `099675f`, on 8 pinned cores with 4 workers of 2 slots. Each night had one cluster, which ran the rows
below once each, in this order, with `run --again --without RULE`. All 44 outputs, with those of the clusters' first runs, equalled the reference.
For one row:

    bin/reckon bench --events 2e8 --workers 4 --slots 2 --cores 8 --runs 2 [--hard] -- --without RULE

Other benchmarks used the rest of the machine, and the same plan took 7.8 s at the start and 6.1 s at the end. So only large
differences in seconds mean anything. Bytes moved by up to 8% between runs of one plan.

| Rule off | Main: seconds | Rounds | Waits | MB shuffled | Hard: seconds | Rounds | Waits | MB shuffled |
|---|---|---|---|---|---|---|---|---|
| None, the second run | 7.8 | 1 | 8 | 320 | 11.0 | 1 | 10 | 503 |
| `move-filters` | 41.5 | 1 | 8 | 4,647 | 42.6 | 1 | 8 | 4,633 |
| `reduce-by-key` | 6.2 | 1 | 8 | 315 | 27.9 | 1 | 8 | 4,635 |
| `prune-columns` | 6.8 | 1 | 8 | 377 | 8.7 | 1 | 10 | 582 |
| `inline-views` | 6.9 | 1 | 8 | 316 | 8.5 | 1 | 10 | 511 |
| `share-equal-steps` | 5.9 | 1 | 8 | 315 | 8.5 | 1 | 10 | 506 |
| `simplify` | 5.9 | 1 | 8 | 315 | 8.5 | 1 | 10 | 519 |
| `simplify-joins` | 6.4 | 1 | 8 | 315 | 8.8 | 1 | 10 | 499 |
| `order-joins` | 6.1 | 1 | 8 | 329 | 8.0 | 1 | 10 | 498 |
| `rank-before-join` | 6.3 | 1 | 11 | 331 | 9.1 | 1 | 13 | 518 |
| `narrow-rows` | 5.6 | 1 | 8 | 315 | 8.8 | 1 | 10 | 508 |
| `sieve-joins` | 5.5 | 1 | 8 | 317 | 8.1 | 1 | 10 | 498 |
| `seal-keyed-steps` | 5.7 | 1 | 11 | 317 | 8.5 | 1 | 12 | 502 |
| `reuse-partitioning` | 5.8 | 1 | 9 | 418 | 8.3 | 1 | 11 | 586 |
| `combine-early` | 6.3 | 1 | 8 | 416 | 9.3 | 1 | 10 | 583 |
| `broadcast-joins` | 7.4 | 1 | 11 | 887 | 10.1 | 1 | 13 | 984 |
| `spread-hot-join-keys` | 5.6 | 1 | 8 | 315 | 9.5 | 1 | 10 | 502 |
| `batch-agreements` | 5.9 | 1 | 8 | 315 | 8.3 | 1 | 10 | 499 |
| `skip-determined-rounds` | 6.1 | 3 | 8 | 315 | 7.3 | 3 | 10 | 511 |
| None, again | 6.1 | 1 | 8 | 320 | 7.7 | 1 | 10 | 498 |
| `--plan naive` | 39.4 | 15 | 14 | 5,907 | 39.3 | 15 | 14 | 5,894 |

## What it says

- **The time is won by not sending rows.** Without `move-filters` both nights are as slow as the naive plan, and the hard
  night also needs `reduce-by-key`, which is worth a factor of 3.
- **Rounds cost nothing that shows on one machine.** One round with all rows sent takes as long as the naive plan's 15.
  `batch-agreements` shows nothing alone, since `skip-determined-rounds` leaves it no round to merge.
- `broadcast-joins`, `reuse-partitioning`, `combine-early` and `prune-columns` save bytes, and `rank-before-join` and
  `seal-keyed-steps` save waits. Both are cheap on loopback; what they are worth between machines was not measured.
- The other rules change neither job measurably.

## The rules in 0.17.0

`--without RULE` switches one off, which changes what a run costs and never its result, except the
last bits of a statistic over a window's frame.

| Rule | What it does |
|---|---|
| `move-filters` | Moves filters below joins, dedups and windows, gives a shared step the OR of its readers' filters, and skips the branches of a shared union that contradict one |
| `reduce-by-key` | Where a filter may not pass a dedup, drops the keys that have no passing row, by a Bloom filter (`sieve` in `explain`) |
| `prune-columns` | Drops the columns that nothing reads |
| `inline-views` | Merges a view that is read once into its reader |
| `share-equal-steps` | Computes equal steps once |
| `simplify` | Folds constants and merges projections |
| `simplify-joins` | Turns subquery tests into semi and anti joins, and outer joins into inner ones. A left join whose key is then tested with `IS NULL` becomes an anti join. |
| `order-joins` | Orders joins by cost, and holds the smaller side in memory |
| `look-up-claims` | Reads only the blocks of earlier claims that could hold a join's keys |
| `rank-before-join` | Ranks rows before a join that only looks up their partition's key |
| `narrow-rows` | Evaluates early the expressions that make rows smaller |
| `roll-up-groups` | Makes the subtotals of `ROLLUP` and `CUBE`, and `DISTINCT` calls, from finer groups |
| `join-totals` | Aggregates a few large partitions and joins their totals to the rows, in place of `sum(x) OVER (PARTITION BY k)` |
| `aggregate-before-join` | Aggregates facts by a join's keys before the join |
| `rank-quantiles` | Finds the medians and quantiles of a group that is too large for one task by rank, on all workers |
| `sieve-joins` | Drops rows that cannot match a selective join before they are sent, and skips row groups without its keys. Whole numbers and dates go as they are, and other keys as a Bloom filter. |
| `seal-keyed-steps` | A keyed dedup or window waits for its own producers, with no barrier and no round |
| `reuse-partitioning` | Partitions once, by the coarsest key that serves later steps and is not hot. Rows that are grouped by an integer by which their files are clustered mostly stay in place, if they fit. |
| `move-rows-once` | Where a window will cut rows into ranges, moves them there before the aggregates and joins on its keys, which then run in place. |
| `derive-small-values` | Each reader works out cuts, offsets and totals from what the producers broadcast, with no stage between. From some hundred workers on, that broadcast is slower than a stage, and one task does the work. |
| `cut-between-peers` | Where few rows are equal on a window's keys and order, takes its cuts from a scan of those columns alone. The rows are then routed as they are read, and a later window in the same order stays in the same ranges. |
| `use-one-wave` | From 300 slots on, a stage after an exchange has one task a slot and not two, since each partition costs every worker |
| `combine-early` | Aggregates, dedups and limits in part before rows are sent, and spreads distinct aggregates |
| `broadcast-joins` | Sends a small side to every worker when that is quicker than moving both sides |
| `spread-hot-join-keys` | Joins the rows of a hot key, or of NULL, where they are |
| `batch-agreements` | Independent agreements of one level share a round, each with its own verdict |
| `skip-determined-rounds` | Does not wait for a round whose values are functions of the admitted input |
| `revise-plans` | Plans a running pipeline again from its counts |
| `reuse` | Uses and keeps stored work |

`--plan naive` puts a barrier and a round at every dedup, window and numbering, where it is written. It keeps
`combine-early`, `broadcast-joins` and `spread-hot-join-keys`, and sends only the columns that are needed.

### Classes of operators

| Class | Needs | Operators |
|---|---|---|
| Free | nothing: it streams | scan, filter, projection, union, unnest, inner join |
| Sealed | the end of its own producers | grouping, dedup, window with `PARTITION BY`, outer, semi and anti joins, limit |
| Agreed | one value that all workers use | window over all rows, total, `next_number`, `random()`, `uuid()` |

Most agreed values follow from the input, so by default the only rounds are publication, revisions and the values of `random()` or `uuid()`.
