# The checks of 0.16.0

Four testers (models) who wrote none of the fixes tried [values](checks-of-values-in-0.16.0.md), [files](checks-of-files-in-0.16.0.md), [keys and skips](checks-of-bills-in-0.16.0.md) and
[numbers and stale tables](checks-of-numbers-in-0.16.0.md). Each found a wrong answer, and three found ones that the fixes had caused. No new tester saw their mends.
What they could not mend is in [the known issues](../docs/known-issues.md).

## The scripts of known bugs

| Scripts | Commit | Result |
|---|---|---|
| 28 wrong answers of 0.15.0 | 13c69323 | All hold. |
| 235 bugs of earlier releases | c35f2c8a, at a load of 130 to 300 | 223 hold. |
| The other 12 | 13c69323 | Nine hold as ports, which a second reader found as strict. Three hold unchanged when run again. |

Six ports give a numbered pipeline without an index a table of its own. One gives two restored clusters separate notes, one expects `_south.csv` to be refused, and one now guards `1.1` against `1.10` only in a pipeline that bills.

Of the three, one found no leader in time, and one's control was still queued after 80 s, twice. The third compares two times, and had 14.3 s against 7.0 s, and then 5.4 against 4.0.
We blame the load, and have not shown that.

We checked the arguments for the twelve limits by reading, and saw no fix. They stand [with the promises](../docs/promises.md#what-no-rule-can-prevent). Their tests now assert the limit, except those of pyiceberg's bugs.

## The source did not get shorter

The rules were expected to delete about 3,000 lines of source. These are the net lines of `src/main`, by commit.

| Change | Lines |
|---|---|
| Declared CSV columns | -1,134 |
| No key from the instant | -1,069 |
| The untyped column | -353 |
| Skips | -66 |
| Exact cents | +1,673 |
| Stale tables and adoptions | +655 |
| Remembered numbers, deliveries, conditional writes, links and the late file's advice | +688 |
| Time, Iceberg, bounds and aliases | +412 |
| The guessed integer, and what the testers mended | about +400 |
| All wrong answers | about +1,200 |

The deletions gave 2,600 lines. But five of the wrong answers needed something that did not exist, and exact arithmetic alone took more than the largest deletion gave.
The interface for formats and the new admission and director added about 2,100 more, and `extract` and `deliver` 3,300.

## Time

    bin/reckon bench --events 1e8 --seed 90417 --dir DIR --workers 4 --slots 2 --cores 8 --runs 3

On a quiet machine of 32 EPYC cores, 0.15.0 and c6d167b0 took turns for three rounds. All seven tables equalled the reference's in every run.

| Seconds | 0.15.0 | c6d167b0 |
|---|---|---|
| First run | 3.47, 3.65, 3.85 | 3.85, 3.87, 3.85 |
| Second | 2.39, 2.93, 2.74 | 2.52, 2.85, 2.88 |
| Third | 2.38, 2.39, 2.63 | 2.28, 2.72, 2.50 |

The medians are 4% to 5% higher, and all lie within 0.15.0's range or at its end. Three rounds cannot tell that from noise, nor which change would have cost it.
Other pipelines were not timed, though `common_subexpressions` is now off in DuckDB, and rounded quotients [cost more](exact-cents.md).

## The new modules cost the main job nothing

Three rounds had left open whether 0.16.0 was 4% slower. So `reckon bench --events 1e8 --seed 5527 --workers 2 --slots 4 --cores 8 --runs 3` ran six times for each release in turn, on an idle AMD EPYC. All tables equalled the reference's.

| Seconds: median, least and most | First run | Second | Third |
|---|---|---|---|
| 0.15.0, before the modules were split | 3.49, 3.18 to 3.69 | 2.70, 2.35 to 2.80 | 2.43, 2.06 to 2.51 |
| 0.16.0, after it | 3.59, 3.30 to 3.75 | 2.58, 2.47 to 2.70 | 2.43, 2.23 to 2.51 |

`ModuleBoundariesTest` plants a circle among its own classes. We also put one into the product, from `plan` to `plan.cost`, and it failed with both names.
