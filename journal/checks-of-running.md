# Checks of crashes, hangs and long queues

All ran on four cores.

| Check | On 0.12.0 | After the fixes |
|---|---|---|
| The 18 scripts of known bugs | 15 held. The plans of waiting runs, the file on a late machine and the row with a list were broken. | Only the first of those three was repeated, and held. The second is open. |
| The 51 scripts of earlier bugs | Not run | Twenty ran: 14 held, none was broken, and six could not set their scene. |
| 256 open runs of six kinds on three workers of 400 MiB, under kills and pauses | With 16 faults all runs were right, but every worker ran out of heap. | With 12 faults all 256 were right, and no node died. At most 239 were open at first. |

The last column was taken on an overloaded machine, before the last change to what counts as progress. One of the six scripts needs 17 cores. The other five were not
repeated: two clusters were not ready in time, one wait ran out, and the controls of the flapping link and of the leader's memory under a filter failed.

| Lead | Result |
|---|---|
| `DISTINCT` over 50,000 values of 20 KB | It is published on a worker of 600 MiB, as is `count(DISTINCT)`. |
| A planned window ends its worker | Six windows of 24 calls over up to 2.8 million rows ended none. Four were cancelled after 45 s. |
| A ledger behind its warehouse answers 422 | By the code it answers 503 now. It was not tried. |
| The limit of 1,024 grouping sets | Such a cube is admitted with a leader of 0.9 GB, and one of 32,768 sets is refused. |
| The limit of 500,000 files in begun runs | Only its rule was tested on both sides of the limit. |

## For 0.14.0

Again on four cores, which other tests shared.

| Check | On 0.13.0 | On 67cce766 |
|---|---|---|
| The 18 scripts of known bugs | 16 held, the file on a late machine was broken, and one could not set its scene. | 17 held. The plans of waiting runs could not set its scene, and held in a second try. |
| The 51 scripts of earlier bugs | 46 held, one was broken, and four could not tell. | 45 held, and three more as ports. The flapping link's control ran out of time, and it held in a second try. Two need 17 cores. |

The three ported scripts hold a run behind one of another series, and such runs now go side by side. The ports draw from one series. One of them is `queued-run-is-never-late`, the broken one.

On 0504f22c, 256 runs of mixed sizes were open on three workers of 400 MiB. One only filled the slots and was cancelled. The other 255 were right, their numbers had no gap, and no node died by itself.
They ended after only three kills or pauses, one of them of the leader.

Sixteen cubes of ten columns are planned by `explain` in 2.2 GB and five minutes. No limit covers planning.

The leads above were not repeated. By the code, `dismissDrained` waits for pending runs. A full warehouse that is called full disks, and a drained worker's scratch, were not tried.

## For 0.15.0

The remaining leads were tried on real processes of 0.14.0, with only the fix of the first.

| Lead | Result |
|---|---|
| `cancel` misses a submission that waits for room | It did, and [is fixed](bugs/cancel-misses-a-submission-that-waits-for-room.md). |
| With a warehouse on S3, a wrong address of the input holds a submission | It does not. A wrong prefix, file or bucket, and a catalog that takes no connection, are each refused in about a second. Input and warehouse share the node's endpoint, so a submission cannot name another store. |
| A ledger behind its warehouse answers 422 | Submitting, asking for a run or its output, cancelling, retiring and starting a series all get 503. |
| A full warehouse is called full workers' disks | The error says that it is either, and names the warehouse's file that could not be written. |
| A drained worker leaves scratch behind | One that held 2.8 MB of blocks exited with 0, and left only its empty lock file. |
| `dismissDrained` ignores pending runs, and an heir ignores zones | Both were fixed earlier, with tests in the simulator (`DrainTest`, `ZonesTest`). Neither was tried on real processes. |

On a3156e58, all 18 scripts of known bugs held at their first try.

### After the last fixes

These ran on the code of 2ee59e0a, without 1387dbdd, on four cores that other tests shared.

| Check | Result |
|---|---|
| The 15 scripts of Iceberg | All held, the deletes of a whole partition among them. Eleven had first failed to start Spark under Java 25. |
| The 18 scripts of known bugs | All held at their first try. |
| The 51 scripts of earlier bugs | 46 held as they are. Of the two that need 17 cores, one could not set its scene at its first try. The other five held as ports. |
| 256 runs of six kinds on three workers of 400 MiB, twice | At most 167 and 214 were open at once. Under 7 and 14 faults all were right. |
| The same with a queue that is kept full | 655 runs were right, under 30 faults. About 256 were open during the last 23. |

Five scripts, and not three, hold a run behind one of another series. Their ports draw from the night's series, and two of them now also assert that the night waits.
One port was run again after its cluster did not start, while the machine was out of memory.

The 30 faults were ten kills and nine pauses of workers, one kill and five pauses of the leader, and three kills and two pauses of followers. In all three loads the rows were
those of DuckDB 1.5.1, three series had neither gap nor repeat, and no node died by itself or ran out of heap. The leads on running and on Iceberg were not tried again.

| Limit that is new in 0.15.0 | Below it | Above it |
|---|---|---|
| 50,000 operators as bound | Nine cubes | Sixteen |
| 100,000 operators in the plan | 235 branches | 1,000 |
| 4,000,000 terms | 390 branches | 800 |
| Five minutes of planning | Only with a limit of 1 s | The same, with a walk that never ends |
| Two thirds of the leader's heap | Only small pipelines, on a heap of 400 MiB | One that swells in planning, and three that do as they arrive |
| The limits of binding in `reckon reference` | Only ordinary pipelines | A list of 100 million numbers |
| 270 million characters in a scan's paths | In a test, and 266 million on real processes | Only just above, in a test |
| The workers' room for a scan's files | 99.6% of it, on real processes | 1.4 times as much, in a test of the rule |

The tests have a heap of 4 GiB unless the table says otherwise. `LargePlansTest` and `PlanningBudgetTest` also have a limit of time.

**A lead that stays.** Three cubes of ten columns with 100 sums each were admitted, and the only worker, of 1 GB, then ran out of heap. Its process stayed, the run waited for workers until its deadline,
and the next run was published. The worker probably could not hold the decoded plan, whose size nothing compares with its memory. This was seen once, on b74019e1. One cube of 60 sums was published on 400 MiB.
