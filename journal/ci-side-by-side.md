# The tests side by side

**`bin/test` runs the tests side by side wherever it has root and 12 cores.** We had meant to wait for three passes running, and did not: with the tests of 0.17.0, the old layout had not ended after 90 minutes, which is all that CI has.

## The problem

CI took 30 to 43 minutes, and the next features add many tests. This is 0.15.0's `.ci/run` on 32 cores. The modules ran at a load of 3 to 50, and `acceptance` at 40 to 75, most of it from other work.
On an idle machine the same commit took 29.4 minutes in all.

| Part | Minutes | What limits it |
|---|---|---|
| Tools and the scripts' linters, already installed | 0.1 | |
| Compiling, linting and the modules' tests | 9.3 | One chain. Maven ends a module's tests before it compiles the next: `sql` 2.0, `storage` 1.9, `kernel` 1.6, `node` 2.7. |
| `acceptance` | 27.5 | Its classes sum to 7,490 s, in one process with eight threads. Half of them share one thread. |
| The launcher's own build, and the pass without tools | 4.0 | It compiled everything again. |
| All | 40.9 | |

The longest classes were `LakeTest` (402 s), `HeavyRunsTest` (284), `SpillingWindowsTest` (234), `SettlementTest` (204) and `LongOutputTest` (191). `bin/test` now prints every class's time.

## Options

| Option | Verdict |
|---|---|
| More threads in the one process | Not tried. Its classes share ports, a cluster and static state, which is where the earlier races were. |
| A runner of our own over JUnit's console | Not built. It would repeat Surefire's class path, flags and environment. |
| Several forks, each with a range of ports | Not built. A command that starts a cluster takes a block of ports, so a long class runs into the next range, and the stored clusters of old releases fix theirs. |
| Cores of its own for each fork | Not built. A local cluster sizes itself by the cores that it sees, so the tests would have had fewer workers. |
| **Compile once, then two Mavens at once, with each fork in its own network namespace** | Built. |

`-Dbuilt` switches off all that writes classes, so the modules' tests and `acceptance` can share one checkout. Surefire hands the classes of `acceptance` to one fork for every three cores, as they become free,
and each runs at most two methods at once. A class that uses `Office` now gets a cluster of its own. Without namespaces, or with under 12 cores, `bin/test` keeps the old layout.

The pass without tools reuses the compiled classes in both layouts.

## What went wrong

- Surefire sets `JAVA_HOME` to the folder above its `jvm`. Our wrapper there started `$JAVA_HOME/bin/java`, which was itself, and looped without a word for ten minutes.
- We had thought of ports and forgot files. Every process of the fault tests made its input in the same folder, and deleted the others'.
- `QuickReadsTest` counted the SDK's requests through a store that repeats a slow read. At a load of 130 it counted one too many, which by the code is such a repeat. It now reads without the race.

## Every run of the new layout

All were on 32 cores, and all but the last beside other builds, tests and clusters. In runs 2, 3 and 6 to 8 the linters' warnings did not stop the build, so neither could have counted as a pass.

| Run | Load | Build, modules, `acceptance` in minutes | Result |
|---|---|---|---|
| 1 | 100 to 115 | 0.8 | Failed on a linter's warning in new code. |
| 2 | 80 to 140 | 2.5, 5.5, stopped | Failed. Eight fault classes lost their shared input, and `QuickReadsTest` failed. Two tests rightly found a new route without a test of roles, and a broken link. |
| 3 | 100 to 300 | 2.7, 26.5, stopped at 43 | Failed. All modules and 153 classes of `acceptance` passed. One test rightly found broken links, and `SeasonsTest` never ended, because its helper repeated a newly refused submission for ever. |
| 4 | 110 to 300 | 3.1, stopped, stopped | Stopped after six minutes without a failure, to run only the classes that the last changes could touch. Those passed. |
| 5 | 35 to 120 | 2.3, 17.2, 27.3 | **Passed,** on 0.16.0. The pass without tools took 11.2 minutes more, since each class that uses `Office` ran again. It no longer does. |
| 6 | 60 to 165 | 9.5, stopped, stopped | Failed. Three of the first ten clusters did not start, since a coordinator was still warming up after 90 s. A start now waits 20 s for that, and then goes on. |
| 7 | 50 to 205 | 7.4, stopped, stopped | Failed, and stopped after 19 classes of `acceptance`. `cluster start` gave a busy node only 1 s to name its release, and now gives 5. `PausedLeaderTest` waited 30 s in vain for its child to start; we blame the load, without proof. |
| 8 | 12 to 100, nearly all its own | 8.3, 24.1, 32.0 | Failed, with [two tests that were rightly outdated](checks-of-0.17.0.md#the-tests). It ran alone, but on a machine that had become three times as slow. A first start had ended at once, on a type error in the web page. |
| 9 | 2 to 147 | 4.8, stopped, stopped | Stopped after five classes of `acceptance` without a failure, to give the cores to other work. |
| 10 | 70 to 330 | 7.0, stopped, stopped | Stopped for the same reason after 137 classes, without a failure. A first start had ended at once, on a type error in a script. |
| 11 | 70 to 190 | 5.7, stopped, stopped at 24 | Failed, and stopped after 81 classes of `acceptance`. [Two tests](checks-of-0.17.0.md#the-tests) failed: one was outdated, and one gave its shards too little time. |
| 12 | 25 to 120, all its own | 0.9, 23.4, 31.1 | Failed, with [three tests](checks-of-0.17.0.md#the-tests), of which one found a real fault. The linters passed beside them, in 11.8 minutes. |

The linters' warnings did not stop runs 10 and 11 either.

## Where the processor's time goes

The tests are bound by the processor: it is 2 to 4% idle while they run. In the first three minutes of run 9's tests, coordinators took 756 processor seconds, workers 401, binding processes 202, the modules' tests 560, and the tests of `acceptance` themselves 127.
So most of it starts clusters. On that busy machine, a cluster of five nodes that ran three tiny pipelines cost this:

| Nodes start | Processor seconds |
|---|---|
| Without the start-up cache, as in the tests | 58 and 72, without the binding processes |
| With it, as for users | 60 and 64 without them, and 62 and 68 with them |
| With it, but compiling nothing ahead; and with only the quick compiler, later | 57; 54, with them |

**We had guessed that the cache would save much, and it saves nothing here,** since a node then compiles what it would have loaded. By a profile, a coordinator's rehearsal is about two fifths of its start. Leaving that out would save perhaps a sixth of CI, but the tests would no longer meet it, so it stays.

The build with the linters is one chain on two cores, and took five to six minutes. Without them it takes a little over one, so they now work on a copy beside the tests.

## What is left

- The target of 25 minutes is missed on this machine. Only fewer clusters would shorten it much.
- Only the tests of `acceptance` have a limit, of 30 minutes each.
- Classes start in the order of their names, so a long one can start last. Surefire's `balanced` order needs a file of times.
