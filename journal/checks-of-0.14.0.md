# The checks of 0.14.0

None of these ran on the release's last commit. Each names the code on which it did.

## Whole runs of the tests

| Code | Machine | Result |
|---|---|---|
| 55452362, in six parts | A load of up to 330 on 32 cores | `PlantedFaultsTest` and `RandomFaultsTest` hung while a run was planned again. Their logs fit the deadlock of the new [binding processes](binding-in-a-process.md), which 0504f22c mends; we have no stack of either. `CoordinatorFaultsTest` met [the bug of 0.13.0](bugs/repeat-of-a-blocked-run-is-refused.md) again. |
| 39afc4bb, in six parts | A load of up to 280 | `BindersTest` expected the limit on processor time, and the equal one on elapsed time came first. Its two cases with the real limits now accept each of them. |
| e7e35021, stopped at its first failure | Idle | `RevisedRunsTest` kills a node just as the leader has found a better plan, and demanded a second round. The rows were right, in one round. By the code, a plan that is not yet in the ledger dies with its leader; the logs were not kept. That one case may now end in one round, and the other five still need two. |

## Testers

Three independent testers (models) found 22 bugs, nearly all of them in 0.13.0. Three more then read the fixes and found 13, of which ten were regressions. Two of those billed twice, and one lost a cent.
No new tester has seen the mends of those 13.

One tester recorded 41,372 requests under 320 faults, in folders and on MinIO, with three and five coordinators. Its 483 published runs had no wrong row or number, and its checker caught all 76 planted faults.
It loosened three of that checker's rules after false alarms. The record showed one of its nine finds; the others came from reading the code.

## The scripts of known bugs

| Scripts | Code | Result |
|---|---|---|
| 26 on billing, 13 of them ported | 92d3f726 | All hold. So do upgrades of real clusters of 0.4.0, 0.8.0 and 0.9.0 by the changelog's steps. |
| `EditedPipelinesTest`, on the ledger alone | 39afc4bb | 600 seeds with 30,000 nights pass. |
| 49 on the ledger | 55452362 with bb9760eb | 48 hold, two of them on a second try under load. One cannot tell, since its scene needs a stuck commit to hold up unrelated runs. |
| 15 on Iceberg and 17 on SQL | 55452362 | All hold. |
| 60 on input and on rows that were mended earlier | 55452362 | All hold. |
| 37 cases of files | d4337985 | 36 are right. One with two equal files is refused as a copy. |
| 350 generated nights of 3,655 clean files | 55452362 | 331 are right, and none is wrong. 19 are refused for an undeclared `1.250` beside tabs, bars or semicolons. |
