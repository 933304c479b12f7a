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
