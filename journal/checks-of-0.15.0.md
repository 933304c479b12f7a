# The checks of 0.15.0

None of these ran on the release's last commit. Each names the code on which it did.

## Whole runs of the tests

| Code | Machine | Result |
|---|---|---|
| 9e2602ef (0.14.0) | CI | Passed in 37 minutes. |
| 9e2602ef | Busy | `ReplicatedLedgerTest` failed, for [a race in the test](bugs/test-walks-a-running-members-folder.md). |
| The first mend of that race | Busy | Failed the check of the format. |
| 649502d1 | A load of up to 177 on 32 cores | Passed in 44 minutes. |
| a3156e58 | A load of up to 200 | Passed in 41 minutes. |
| e391d27b, stopped after 41 classes of `acceptance` | A load of up to 1,054, with all 125 GB of memory in use | Three tests failed. In `RealMachinesTest` no coordinator led, and the command exited with 3. In `SpillingWindowsTest` and `RevisedRunsTest` a cluster was not ready in time. |
| 17d886e6, in six parts | A load of about 120 | Tests that use Spark failed, since we had given it a JDK 25. `ReleaseTest` lacked its archive, which a quick build leaves out. No other test had failed when this was written, with two parts still running. |
| 77f39bd6 | Idle | `WarehouseIdentityTest` failed, for [a race in the test](bugs/test-signals-a-node-that-has-ended.md). No whole run followed its mend, which changes only that test. |

We had caused the overload of e391d27b, by starting four runs of `bin/faults` beside everything else. The three tests fell into those minutes, and were not changed.

## Faults

| Check | Code | Result |
|---|---|---|
| `bin/faults 2100 50` | b74019e1 | 46 faults and 173 published runs. No promise was broken. |
| `bin/faults --mishaps 2300 50` | b74019e1 | 21 mishaps, 7 faults and 146 published runs. No promise was broken. |
| Another 150 nights, and 50 with mishaps | f6b8e135 | Stopped without a result, as memory ran out. An earlier try of all 300 on 96fe3ea7 was lost with its machine. |
| The simulator's seeds 0 to 9,999 | b74019e1 | 200,911 faults and 23,381 published keys. No promise was broken. |

Independent testers (models) recorded clients under faults, in folders and on MinIO. No record shows a lost run, a second bill or a repeated number.

| Code | Requests | Faults | Published runs | What the checker found |
|---|---|---|---|---|
| c4ea8e48 | 54,874 | 359 | 709 | It caught all planted faults. Nobody reviewed the rules that its author loosened. |
| b74019e1 | 69,553 | 425 | 1,273 | An equal repeat of a waiting report was refused. It caught all planted faults. |
| f6b8e135 | 14,110 | 71 | 211 | A 409 that the manual allows and the checker does not, and a drain of over 45 s while memory was out. It caught all 59 planted faults. |
| 9ff4a11b, on MinIO alone | 5,802 | 29 | 114 | Nothing. |

Another tester found three rules of the second checker looser than the manual. With those tightened, ten records kept their verdicts.
The checker also excuses that `recover` forgets the priority of published runs, which the manual does not. It covers few promises of input, access, backups and upgrades.
A further tester compared 445 random operations, with 34 restores and 28 lost or older ledgers, with a model of its own, and found no difference in bills or numbers.

## Testers

| Code | Testers | Finds |
|---|---|---|
| 0.14.0 | Three | 18 |
| The first fixes | Three | 13 |
| b74019e1 | Three | 18, of which three were new since 0.14.0 |
| The second fixes | Three | 16, of which 12 were new since 0.14.0. Two of those billed twice, and two gave wrong rows. |
| The mends of those 16 | One | Four, of which three billed twice. One of the three [is still open](bugs/clock-key-between-the-instants.md). No new tester has attacked the mends of the other two. |

The last three rows have 40 scripts. On ed886f83 and 1f2e312c, 32 held, six were broken, one could not tell and one was not run.
Five of the broken ones are known issues, as is the one that was not run. The sixth demands that a lost night is rebuilt from unchanged SQL, and the refusal now names another way on.
The unclear one expects a request for `--unverified` in its control, and holds without that demand.

A rerun of a find, or a new test, shows that one case holds. Testers who read a fix and aimed at it found a regression in most groups of fixes, and every tester found something. So the list of known issues is not complete.

## The main job, and what the fixes cost

On b74019e1, a generated night of 20 million events gave the same seven tables as the original settlement SQL in DuckDB 1.5.1.

`bin/reckon bench --events 1e8 --seed 58779 --workers 4 --slots 2 --cores 8 --runs 3` ran in turn on both commits, on an otherwise idle machine with 32 cores of an AMD EPYC. All results equalled their reference.
The table has the seconds of the first, second and third run. The differences are within the spread.

| Round | 73991b96, before the fixes | e391d27b |
|---|---|---|
| 1 | 4.41, 2.89, 2.88 | 4.50, 3.16, 2.87 |
| 2 | 3.82, 2.66, 2.44 | 3.38, 2.43, 2.33 |
| 3 | 4.26, 2.84, 3.07 | 3.57, 2.55, 2.43 |

## The scripts of known bugs

| Scripts | Code | Result |
|---|---|---|
| 26 on billing | b74019e1, and the mended rebuilds before their merge | Nineteen held unchanged, and so did nine ports, which cover the rest. One port expects a refusal where its original expected a night, since adoption is no longer automatic. |
| 77 on input and rows | 9ff4a11b | All hold, three of them on a second try after the overload. |

[The ledger](checks-of-the-ledger.md) and [running and Iceberg](checks-of-running.md) have entries of their own.
An independent reader (a model) found 16 of 19 ports as strict as their originals. The others are that one, and two that allow more time.
