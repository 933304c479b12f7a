# The checks of 0.7.0

None of these ran on the release's last commit.

| Check | Commit | Result |
|---|---|---|
| `bin/faults --mishaps 730100 104` | e467c3fe | No promise broken |
| The simulator, seeds 0 to 3,999 | 9d8a79f7 | 27,296 faults, no promise broken |
| 2,000 generated pipelines on new seeds | f3f4fc16 | 1,600 equal the reference and 399 a second plan; the reference cannot run one |
| 165 generated weeks, 2,206 submissions | 575b1a1e | No fault |
| The 144 scripts of the bugs of 0.4.0 | e467c3fe | 139 hold. `usage-night-refused` cannot be decided. Four cannot tell |
| The record of an independent tester (a model): 18,856 requests, 812 faults | 0.6.0 | No wrong row or number. 23 runs or submissions failed at a refusing store. The checker caught 31 of 31 plants |
| That record again: 3,497 requests | c777632c | No wrong row or number. Two submissions were refused while the store refused all nodes |

Three of the four scripts have long failed in their own set-up. The fourth, `kill-while-taking-snapshot-never-catches-up`, held on 0.5.0. On 0.6.0 and 0.7.0 its control
passes, and a later attempt then waits in vain for a snapshot of the name that it expects. The cause is not known.
