# The checks of 0.13.0

Each names the code on which it ran.

## Whole runs of the tests

| Code | Machine | Result |
|---|---|---|
| f98eab22 | Idle | One test failed, for a series name over the new limit. |
| aafa2260 (0.12.0) | Idle | Passed in 35 minutes. |
| aafa2260 | CI | Passed in 35 minutes. |
| aafa2260 | A load of 70 to 180 on 32 cores | One test failed, for [a real bug](bugs/spilled-rows-fill-the-heap.md). |
| 6c43d036, `acceptance` alone, in three parts | A load of up to 310 | `HeavyRunsTest` got an unknown outcome for 100,000 series, when no coordinator led for 20 s. It now repeats the command, as the manual says. We did not find why the leadership was lost. `ReleaseTest` lacked its archive, which a quick build leaves out. |
| 8bb2463e (0.13.0) | Idle | Passed in 42.5 minutes. |
| 8bb2463e | CI | Passed in 43 minutes. |
| 8bb2463e | A load of 70 to 220 | `CoordinatorFaultsTest` failed, for [a real bug](bugs/repeat-of-a-blocked-run-is-refused.md). |

## The tests that had failed in CI

| Test | On two busy cores | Under its delay |
|---|---|---|
| `DamagedFolderTest.memberMendsItself` | 20 of 20 | 20 of 20, with the victim's appends 40 ms late |
| `RefusedWritesTest.aRefusalThatPassesFailsNoRun` | 20 of 20 | 20 of 20, with each denial 700 ms late |
| `LongHistoryTest.keysInManyRangesAreFoundAndClaimedOnce` | 20 of 20 | [No delay was the cause](bugs/test-shares-a-table-name.md). |
| `GridFaultsTest` | 20 of 20 | [The race has a reproduction of its own](bugs/test-debugger-left-attached.md). |

`CommandsTest` no longer takes the copy of a slow task for a second try. `DeliveryTest` has a case that holds the run while its file grows. An independent reader (a model) found that narrower
than the old one, whose writer appends every two seconds. So the old case stays too, and excuses a publication only if it has measured that its writer stalled.

## Faults

| Check | Code | Result |
|---|---|---|
| `bin/faults 2100 200` | 239f6240 | 195 faults and 608 published runs. No promise was broken. |
| `bin/faults --mishaps 2200 100` | 239f6240 | 290 published runs. No promise was broken. |
| The simulator's seeds 0 to 9,999 | a55d6622 | 200,991 faults and 23,384 published keys. No promise was broken. |
| An independent tester's (a model's) record of clients, in folders and on MinIO | aafa2260, 239f6240 | 605 faults and 867 published runs, with no lost run, wrong row, repeated number or second bill. Its checker caught all 62 planted faults. |

That record had five coordinators, surviving old clusters, damaged scratch, hung mounts and skewed clocks. It does not cover most promises of SQL, input and access, nor restored warehouses and upgrades.

Other entries have the checks of [the ledger](checks-of-the-ledger.md), [running](checks-of-running.md), [SQL and Iceberg](checks-of-sql-and-iceberg-in-0.13.0.md), [input](limits-of-input.md) and [billing](scope-of-a-skip.md).
