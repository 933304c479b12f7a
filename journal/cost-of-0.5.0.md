# What the fixes of 0.5.0 cost

The settlement job on 50 million events, on 32 cores of an otherwise idle AMD EPYC. The two commits took turns, three times each, with
`reckon bench --events 5e7 --workers 4 --slots 2 --worker-memory 2g --runs 3`. Every output equalled its reference. Seconds of `reckon run`:

| | First run | Second | Third |
|---|---|---|---|
| 0.4.0 (`40bff8a`) | 2.98, 3.03, 3.23 | 2.19, 2.32, 2.29 | 2.18, 2.21, 2.12 |
| `82e9538` | 3.35, 3.44, 3.62 | 2.31, 2.37, 2.62 | 2.23, 2.28, 2.60 |

By medians, a first run takes 14% longer, and later ones 3 to 5%. Nothing was tuned, and the shares of the single fixes were not measured.
Tasks that [spill in DuckDB](bugs/damaged-spill-file.md) pay far more.
