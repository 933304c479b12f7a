# The checks of 0.17.0

## The main job beside 0.15.0

`reckon bench --events 1e8 --seed 3881 --workers 2 --slots 4 --cores 8 --runs 3` ran on an idle AMD EPYC, for `7e6d0166` and `e833e9b0` in turn. The input was in the page cache, stored work was emptied before each run, and all tables equalled the reference's.

| Seconds, in three rounds | First run | Second | Third |
|---|---|---|---|
| 0.15.0 | not kept, 3.35, 3.25 | 2.66, 2.70, 2.45 | 2.33, 2.36, 2.45 |
| 0.17.0 | 3.66, 3.59, 3.72 | 2.74, 2.56, 2.80 | 2.74, 2.51, 2.52 |

**From the page cache, a first run is about a tenth slower, and later ones 3 to 7%.** The target is no slower. These runs store their rows, which is the likely cause, but we did not time `--without reuse`. No other pipeline was timed in turn.
From a bucket, [the full night](where-the-time-goes.md) and [the slow store](stored-rows.md) show what stored rows gain.

## The tests

[The runs of all tests](ci-side-by-side.md) found these tests outdated.

| Test | Cause |
|---|---|
| `HostileTextsTest` | It drew a project's name for each run, so the ledger refused nearly all. Once that was mended, it found that `PublishedRuns` gave a negative last turn in two ways. |
| `SqlLimitsTest` | An expected failure had stopped failing, since the view's readers now scan it separately. With a third reader the limit still shows. |
| `HeavyRunsTest` | A small run now passes a stuck task in the lane, before its worker starts again. The test waits for that restart, and then runs another. Only `StuckTasksTest` still shows the restart for a run that waits. |
| `AuditTest` | Its sound shards gave each other two minutes, and one took 135 s at a load of 140. They now have twenty. |

Most new tests of processes were not repeated ten times on two cores. [The independent check](independent-check-of-0.17.0.md) has its own entry.

## The scripts of known bugs

On `5b431142`, 256 of the 267 scripts held: 27 of the 28 wrong answers, all four of stores and lost work, and 225 of the 235 bugs of earlier releases. The same 27 held on `1d110d3a`.
Someone who wrote none of the fixes found the other eleven outdated and ported them. All ports held on `1d110d3a`.

| Script | Its port |
|---|---|
| `wide-struct`, `encrypted-bucket`, `repeated-key`, `lost-copy`, `unreadable-copy`, `run-with-many-series` | Each numbered run has a table name of its own. |
| `codes-merge` | A pipeline that bills must refuse or count two codes, and count two once they are declared. |
| `reference-differs` | The run and the reference both refuse `_south.csv`, and agree under `[!_]*.csv`. |
| `s3-backup` | The control gets the client's notes from the time of the backup. |
| `first-worker-back` | It runs without reuse. It held narrowly under load, with 7.9 against 4.1 s and 10.3 against 5.7, where twice is the limit. |
| `flipped-bit` | `lag` no longer spills in DuckDB, so it has `lead(text, -1)` on 450,000 rows. |

That tester also held 56 rounded forms against exact fractions. A sum with `ORDER BY` or `ALL` was a cent off, and is mended. A `COLUMNS` with a lambda beside a FLOAT is [still open](../docs/known-issues.md#wrong-rows):
its exact form would need that `COLUMNS` twice, which we think DuckDB does not bind. `lag(text IGNORE NULLS)` over 280 MB of long texts ran a worker of 700 MB out of heap, as it does in 0.15.0.
