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

No single run of `.ci/run` passed on the last commit. The machine had become about three times as slow, so that a second run did not fit: the same commit's `plan` compiled in 8 s at first, and in 22 to 25 s later.
[One run of all tests](ci-side-by-side.md) had two failures, and so left out the tests of `cli`.

| Test | Cause |
|---|---|
| `HostileTextsTest` | It drew a project's name for each run, so the ledger refused nearly all. Once that was mended, it found that `PublishedRuns` gave a negative last turn in two ways. |
| `SqlLimitsTest` | An expected failure had stopped failing, since the view's readers now scan it separately. With a third reader the limit still shows. |

Most new tests of processes were not repeated ten times on two cores, and no independent tester has tried this release's features.
