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
| `cancel` misses a submission that waits for room | It did, and [is fixed](bug-cancel-misses-a-submission-that-waits-for-room.md). |
| With a warehouse on S3, a wrong address of the input holds a submission | It does not. A wrong prefix, file or bucket, and a catalog that takes no connection, are each refused in about a second. Input and warehouse share the node's endpoint, so a submission cannot name another store. |
| A ledger behind its warehouse answers 422 | Submitting, asking for a run or its output, cancelling, retiring and starting a series all get 503. |
| A full warehouse is called full workers' disks | The error says that it is either, and names the warehouse's file that could not be written. |
| A drained worker leaves scratch behind | One that held 2.8 MB of blocks exited with 0, and left only its empty lock file. |
| `dismissDrained` ignores pending runs, and an heir ignores zones | Both were fixed earlier, with tests in the simulator (`DrainTest`, `ZonesTest`). Neither was tried on real processes. |

On a3156e58, all 18 scripts of known bugs held at their first try.
