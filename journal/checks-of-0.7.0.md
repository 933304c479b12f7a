# The checks of 0.7.0

None of the table's checks ran on the release's last commit.

| Check | Commit | Result |
|---|---|---|
| `bin/faults --mishaps 730100 104` | e467c3fe | No promise broken |
| `bin/faults 730200 100` | a14aff45 | No promise broken |
| The simulator, seeds 0 to 3,999 | 9d8a79f7 | 27,296 faults, no promise broken |
| 2,000 generated pipelines on new seeds | f3f4fc16 | 1,600 equal the reference and 399 a second plan; the reference cannot run one |
| 165 generated weeks, 2,206 submissions | 575b1a1e | No fault |
| The 144 scripts of the bugs of 0.4.0 | e467c3fe | 139 hold. `usage-night-refused` cannot be decided. Four cannot tell |
| The record of an independent tester (a model): 18,856 requests, 812 faults | 0.6.0 | No wrong row or number. 23 runs or submissions failed at a refusing store. The checker caught 31 of 31 plants |
| That record again: 3,497 requests | c777632c | No wrong row or number. Two submissions were refused while the store refused all nodes |

Three of the four scripts have long failed in their own set-up. The fourth, `kill-while-taking-snapshot-never-catches-up`, held on 0.5.0. On 0.6.0 and 0.7.0 its control
passes, and a later attempt then waits in vain for a snapshot of the name that it expects. In the one run that was kept, the leader still had the entries, and the member caught up from those. Why that differs from 0.5.0 is not known.

## What the fixes cost

`bin/reckon bench --events 5e7 --workers 4 --slots 2 --worker-memory 2g --runs 3` on 32 cores of an AMD EPYC, alternately, three times each after one warm-up. In seconds:

| | First run | Second | Third |
|---|---|---|---|
| 0.4.0 (`40bff8a`) | 3.14, 3.20, 3.21 | 2.24, 2.32, 2.25 | 2.18, 2.23, 2.27 |
| 0.7.0 (`fe159313`) | 3.61, 3.37, 3.57 | 2.45, 2.45, 2.53 | 2.28, 2.33, 2.35 |

By medians, a first run takes 12% longer, and later ones 4 to 9%. Every run equalled its reference. Nothing was tuned.
