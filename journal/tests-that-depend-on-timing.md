# Tests that depend on timing

Two releases in a row failed CI on another machine, each on one test that had passed here. This entry covers every
module but `cli` and `acceptance`. Nearly all runs below had six or eight cores of a machine with a load of 80 to 120 on
32 cores.

## The failure

`DamagedFolderTest.memberMendsItself` found no `damaged-*` folder after it had damaged a member. Either the member had
missed real damage, or there had been none.

There had been none that matters. The test commits 50 no-ops, waits until every member has applied them, and stops a
follower, which then takes a snapshot. But the wait compared `LedgerView.appliedIndex`, which counts the decisions that
changed the ledger, and a no-op changes nothing. So it did not wait at all, and a follower that lagged took its
snapshot at entry 9 to 15:

| Damage | Files of a failed run | Why the member was right to carry on |
|---|---|---|
| Bit flipped at byte 600 of the open segment | `log_inprogress_7` of 840 bytes, snapshot at 10 | The bit lay after the snapshot. That is a torn tail, which is cut off and fetched again. |
| The same | a segment of 493 bytes | The test itself threw. |
| An old log under a new snapshot | snapshot at 9 or 10 | The backup reached that far, so the two joined up. |

The message of CI comes from the test's last line, so the member had caught up, had counted for a majority and held both
series. The product needed no change.

My first guess was an election just before the stop, which opens a new, short segment. No failed run showed that, but it
can happen, so the test now checks that the snapshot lies 50 entries into the open segment before it does any damage, and
fills the log again if not. The wait now goes by the library's index, for all tests of the ledger.

| Runs | Before | After |
|---|---|---|
| As it is, under load | 0 of 114 cases failed | 0 of 600 (100 of each damage) |
| The two damages above, with each append of the follower delayed by up to 40 ms | **10 of 14**, 7 with the message of CI | 0 of 26 |
| With the process frozen now and then | not run | 0 of 24 |

## Finding the others

Load alone found nothing: six passes of the 13 modules (3,705 to 3,757 tests each, in two orders of classes) had no
failure, and the first two still had most of the old tests. Load slows all threads alike, and such a test fails when one
side is slow, or when the clock runs and no thread does.

Freezing the tests' JVM did better: `SIGSTOP` for 0.2 to 1.5 s every one to three seconds, and then `SIGCONT`. It failed
3 of 357 cases of the old tests. The other faults below were found by reading, and were never seen to fail.

| Test | What it assumed | Now |
|---|---|---|
| `RestartTest`, replacements (**seen**) | The leader stays the leader. A pause of 250 ms ends that. | `askLeader` asks the next one, but only if the term has ended. |
| `ReplicatedLedgerTest`, large commands (**seen**) | The same, for a noted term and for 1,000 no-ops whose outcomes it ignored | `commitInTerm` and `commitNoOps` |
| `RemoteSitesTest` (**seen**) | A sleep of 40 ms takes under 1 s. | The test owns the clock. |
| `ReplicatedLedgerTest`, hand-over; `HandOverTest`; `PausedLeaderTest` | Two looks find the same leader. | One look, or a check that the paused process led |
| `RestartTest`, failing disk | A commit ends within the 2 s for which the member says "stopped". | It watches from before the fault. |
| `RaceTest`, `SpreadSiteTest` | No pause of 0.5 and 0.7 s | The test owns the clock. |
| `GatewayProbeTest`, `LateRequestsTest` | A cold HTTP client is answered within 1 s. | The probe waits a tenth of the store's time-out, which is still 1 s outside tests. |
| `LateRequestsTest` | The first try reaches the proxy before its repeat. | The repeat is allowed once it has. |
| `S3StoreTest`, spreading | No sound gateway is ever overtaken, which shuns it for 30 s. | The spread is counted on requests that are not raced. Raced ones must still avoid the broken gateway. |
| `DatabaseTest.itStartsNoThreads` | The JVM starts under 16 threads meanwhile. On 32 cores its collector alone may have more. | Those are not counted. |
| `LocalS3` | A free port stays free while MinIO starts, and that takes fewer than 12 tries. | MinIO picks the port, and is awaited. |

With the freezes, 1,013 cases of `ledger`, `storage` and `node` then had one failure, and 1,053 of `sql` none. That one
was my own doing. The shell that had started the run ended while `PausedLeaderTest` had its child stopped, and the child
died, as a stopped member of an orphaned process group does. Doing that on purpose killed it again, and 30 further runs
of the test passed.

To see that the new tests still bite, I broke the product in five places: a log may end before its snapshot, a share is
late at once, a slow link gets another repeat, the probe's answer is ignored, and a sign of progress is ignored. The
changed tests caught all five.

A longer election timeout for tests would have been one line. I did not try it: the timeout doubles up to eight times its
length, which would pass the tests' patience, and the real one would go untested.

On two cores, with one process of tests, all 3,716 passed in 25 minutes. Twelve classes that use sockets or threads
also passed in 51 cold JVMs that were told of 32 processors.

## What is left

- By its code, `Race` takes a pause of over a second in the middle of a repeat's 8 MB for a slow link, and gives the
  repeat up. That costs the product one time-out, and would fail `LateRequestsTest`. The freezes never hit it.
- `ApiServerTest` frees a port and binds it again at once.
- `WorkerNodeTest` expects that a lost worker costs an attempt, which rests on where the tasks ran. It never failed.
- Reading found no test that compares a fixed date with today's. The suites were not run under another date.
