# The checks of 0.8.0

Two fixes came after 4aa29902: [filters that exclude each other](bugs/other-version-of-prices-passes-for-other-events.md), and [the pipe in a worker's scratch](bugs/killed-worker-never-starts-again.md).
No independent tester has seen those, and of the table's checks none ran on them.

| Check | Commit | Result |
|---|---|---|
| `bin/faults --mishaps 740100 104` and `bin/faults 740200 100` | 1de6ce36 | No promise broken |
| `bin/faults 740300 100` | ed09464c | 80 nights broke no promise. The cluster of the other 20 stopped at a worker that never started again, which is fixed |
| The simulator, seeds 20,000 to 21,499 | e3010919 | 10,299 faults, no promise broken |
| 2,000 generated pipelines on new seeds | a5c56c07 | 1,588 equal the reference and 410 a second plan; the reference cannot run two |
| 52 generated weeks | Before each change of the guard | No fault. That is about a third of the weeks played for 0.7.0 |
| The 144 scripts of the bugs of 0.4.0 | 4aa29902 | 139 hold. `usage-night-refused` cannot be decided. Four cannot tell |
| The record of an independent tester (a model): 12,071 requests, 571 faults, 236 published runs | 4aa29902 | No wrong row or number. Three submissions were refused while the store refused the leader. It judged two alarms across a `recover` false. The checker caught 61 of 62 plants |
| Real clusters of 0.1.0 to 0.7.0 in folders, upgraded | 4aa29902 | History whole, numbers continued, and the main job equal to its reference |

Three of the scripts that cannot tell have long failed in their own set-up. In the fourth, `kill-while-taking-snapshot-never-catches-up`, an independent tester (a model) found the script at fault: its pause does not always change the term,
so no snapshot is needed. That tester's mended script breaks on 0.4.0 and holds on this release.

The record cannot judge timing, access, input or most rules of billing. The whole suite has not been run on two cores.

## What the fixes cost

`bin/reckon bench --events 5e7 --workers 4 --slots 2 --worker-memory 2g --runs 3` on 32 cores of an AMD EPYC, alternately, three times each after one warm-up. In seconds:

| | First run | Second | Third |
|---|---|---|---|
| 0.4.0 (`40bff8a`) | 3.08, 3.25, 3.29 | 2.21, 2.25, 2.30 | 2.27, 2.17, 2.17 |
| 0.8.0 (`4aa29902`) | 3.64, 3.52, 3.43 | 2.52, 2.55, 2.54 | 2.40, 2.35, 2.36 |

By medians, a first run takes 8% longer, and later ones 9 to 13%. Every run equalled its reference. Nothing was tuned.
