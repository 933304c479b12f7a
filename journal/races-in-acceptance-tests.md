# Races in the acceptance tests

## The problem

CI failed twice on another machine, each time in one test that had passed here. This entry is about the modules `cli` and
`acceptance`; [another](tests-that-depend-on-timing.md) has the rest. We read the tests of clusters and faults for races, and ran
them on 20 cores of a machine whose load was 80 to 235. So no time below says anything about speed.

## What failed

| Test | Cause | Change |
|---|---|---|
| `EarlierRunsTest`: `cluster start` said "coordinator-1 ended" | **A race in the product.** A node goes through bash, nohup, env and bash to Java, and Linux shows no command line while it loads the next. The node was then taken for another process. | `NodeProcess` looks again while a process has a program and no command line |
| `RealMachinesTest`, twice | `coordinator replace` waits 15 s for the newcomer, whose start took longer | The test waits until it listens |
| `RolesTest` | An election that nobody had caused, and a 503 for a client that asks once | Five classes that test no failover get an election timeout of 2 s, not 0.25 s |

Our first guess at the first failure was a killed leader that was slow to die, and the log cannot rule that out. But of 30,000 looks at a
shell that replaces itself for ever, 1,805 found no command line. `NodeProcessTest` does the same: it failed 20 times of 20
before the change, and passed 178 of 178 after it. Every test that starts a local cluster was open to this race.

Two more failures came from how we ran the suite:

- Spark takes the Java on the `PATH`, and fails with 25. It works with 17.
- `CoordinatorFaultsTest` reported a commit without a majority. Its two paused coordinators wrote to their logs again one and two
  seconds after the pause. Just then the shell that had started the suite in the background ended, and Linux wakes the stopped
  members of a process group that is orphaned. A stopped `sleep` shows the same. Start a suite in the background with `setsid`.

## What we found by reading, and never saw fail

- **Classes ran in the order of the file system,** so the sixteen that share a cluster met another history on each machine, and some
  overlapped. The order is now alphabetical, and they take turns in one thread.
- `WindowsAndGroupsTest` compared the processor time of two runs, but summed the threads of every engine in the process. Other tests
  start and end those meanwhile. It now sums the run's own tasks.
- A local cluster drew one of 2,222 blocks of ports, and those of a starting or stopped cluster seem free. We put a clash at about one
  suite in a hundred. The tests now get blocks in turn. Only the demo of `ReleaseTest` still draws its own.
- Four tests walked the folders of a running cluster, which throws if a file vanishes.
- A run had to be planned and queued within its deadline of 1 s. It now has 15 s, and must give the same error.
- Spark chose the address of a fault test's network link, which that test removes.

Of the failures in older logs, three had been mended at their causes (187950f5, 9153df3c, 35db727a), and `ReleaseTest` had lacked the archive, which
`-Dquick` leaves out. `UpgradedExamplesTest` failed beside a second suite, because Linux takes two processes for deadlocked if a thread of each
waits for a file lock of the other. It now polls; we did not run two at once again.

## Runs

| What | Classes that ended | Failures |
|---|---|---|
| Both modules, before these changes; stopped | 44 | Spark's Java |
| Both modules, whole, in the new order (2,218 tests of `acceptance`) | 132 | None |
| Both modules, at a load of 150 to 235; stopped | 37 | The three of the first table |
| `cli`, faults and nights, after all changes; stopped | 46 | The orphaned group |
| 21 suspected classes or methods, one to six times each | 61 | `RealMachinesTest`, before its change |
| The users of tools, without them | 26 | None |
| **On 2 cores,** which other work also used: 24 of the 27 classes of faults, before these changes | 24 | None |
| **On 2 cores:** `cli`, `TrialsAndPrioritiesTest`, `FullQueueTest` and `RealMachinesTest` | 13 | None |

## Two more, from the first whole run

| Test | Cause | Now |
|---|---|---|
| `LakeTest` | Spark's JVM had no room for more compiled code. Stopping at the first tier, for a quick start, also cuts that room from 240 MB to 48. | Spark, Maven, the fault tests' nodes and a local cluster's coordinators all state the size. Only Spark was seen to fail. |
| `FaultSchedulesTest`, the leader killed near the end | It held the first task that ended once progress was 95%. Only the last of 25 tasks sees that, and only if the leader has heard of the one before. | It also holds the last task by count. With the progress put out of reach, that caught 12 of 12 runs, each at 96.2%. |

## A longer election timeout for the waiting plans

`HeavyRunsTest.plansOfWaitingRunsMayExceedTheWorkersHeap` has had an election timeout of 2 s, not 0.25 s, since 09f51882. That commit also made it assert that every run
still waits behind the endless one, without which the plans never pile up. A new leader could give the only slot to the waiting runs, so an election that nobody caused
would fail that assertion. The test is about a worker's heap and causes no failover. The cost is that it no longer notices if such large plans hold up a leader for between 0.25 and 2 s.

## CI's time

In a CI of 27.5 minutes, `acceptance` took 989 s. The classes that do not run side by side shared one thread for 869 s of that. Ten others
waited for one lock, each holding one of the eight threads, and `SettlementTest` (208 s) was among the last to start. Now eight classes with clusters or engines
of their own have left the single thread, the users of the lock have joined it, and the long classes start first. By that CI's
times the single thread has about 720 s, and the limit of eight threads stays. **The gain is not measured.**

We left the second build (3 minutes) where it is. It needs the list of tools' users that the first one makes, and beside the first it
would load the tests that depend on timing.

## What is left

- Most of `cluster` and `nights`, and all of `lake`, `sql`, `planner`, `rewrite`, `files`, `fuzz` and `known`, have not run on 2 cores.
- Limits of wall time that are a test's point remain: 25 s for a high run, 30 s after a long cut, and 45 s to reach a trap before a deadline.
- `RevisedRunsTest`, `LongOutputTest` and the tests that count attempts can still meet an election that nobody caused. They test faults, so they keep the usual timeout.
- `.ci/install` could give Spark a Java of its own.

## A cut link that the night did not use

`FaultSchedulesTest` cuts the way from one machine to another, settles a night, and requires that packets were dropped. Once none were: the night was rightly published after 0.9 s, with no worker lost, and that machine had sent the other nothing.
The first remedy, to settle the same kind of night again, failed eight times running. Once such a cluster has run two nights on an idle machine, it plans this one with fewer tasks, probably from its measured costs.
So when the fault has missed, the two tests of faulty links now go on with the naive plan, for up to eight nights in all. Every night must still be published under the fault and pass the record's check, and one of them alone must drop as many packets as before.
