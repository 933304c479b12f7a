# What a new worker compiles

## The problem

On 200 million events, four new workers spent 16 of a first run's 51 CPU seconds compiling, and 33 of 49 while they started. One worker's log had about 1,700 optimised methods by its third run.
Among the dearest were the JDK's class generator, method handles, elliptic curves and the JSON library.

The [start-up cache](start-up.md) was one cause. A node optimises whatever the rehearsal did, soon after its first use. The rehearsal ran with the JVM's usual thresholds, and played the
coordinator too. So the training covered too much, and not too little: in a first run, no method outside optimised code had more than 1% of the tasks' time, and loading and linking classes took 0.06 s.

The other cause was the workers' thresholds. A loop was optimised after 15,000 turns, which take well under a millisecond, while optimising takes 10 or more.

## Options

One new worker of two slots on 40 million events, once each, on a loaded Intel machine. CPU seconds, and in brackets those of C2.

| | Start | First run | Third run |
|---|---|---|---|
| 0.10.0 | 13.2 (6.4) | 11.2 (3.2) | 6.1 (0.6) |
| No C2 for 18 packages that are mostly used to start | 10.8 (4.3) | 9.8 (2.4) | 6.4 (0.6) |
| C2 only for our loops. That would leave out the network, TLS and S3. | 10.7 (3.9) | 9.7 (1.6) | 6.4 (0.4) |
| No profiles from the cache, and thresholds for loops ten times as high | 8.8 (1.6) | 11.2 (1.7) | 6.3 (0.5) |
| **High thresholds in both the rehearsal and the worker** | 10.2 (4.2) | 8.9 (1.4) | 6.1 (0.2) |
| That, and none of our 500 methods with loops is inlined | 14.7 (4.2) | 9.7 (1.2) | 6.3 (0.2) |
| Vectors of 32 bytes | 12.4 (6.1) | 12.5 (3.2) | 7.3 (0.5) |

We had guessed that loops were dear because each caller inlines them again. They were not, and matching 500 commands doubled the time of C1.

What is kept (`4081505b`) goes further: in the rehearsal, all but the packages with loops over rows have thresholds ten times higher still. On four workers, C2 then took 7.2 s of a first run
against 14.5, and 20 of the start against 26. Nothing was added to the start.

## On another machine

An AMD EPYC that ran only this, two clusters at a time on 8 cores each, with 200 million events of seed 7121 and 0.10.0's code. Outputs were not checked. Its host was busy in some rounds.
Seconds, as the median and range of six new clusters:

| | Start | First run | Second | Third | Fourth |
|---|---|---|---|---|---|
| 0.10.0 | 9.9 (9.2 to 13.4) | 6.5 (5.8 to 8.3) | 4.8 (4.3 to 5.5) | 4.5 (3.9 to 5.0) | 3.9 (3.7 to 4.7) |
| **Kept** | 9.7 (9.1 to 13.6) | 5.8 (5.4 to 7.3) | 4.5 (3.9 to 4.9) | 4.7 (3.8 to 5.4) | 4.5 (3.6 to 5.2) |
| Also less C1 in the rehearsal | 9.4 (9.1 to 15.6) | 6.3 (5.9 to 10.1) | 5.0 (4.3 to 5.8) | 4.8 (4.2 to 5.5) | 4.8 (4.2 to 5.8) |
| That, and less C1 in the worker | 10.8 (9.3 to 12.1) | 7.4 (5.9 to 8.1) | 5.3 (4.4 to 6.2) | 4.8 (4.3 to 5.6) | 4.7 (4.1 to 5.4) |
| The third row as one process of 8 slots | 7.2 (6.7 to 11.4) | 5.7 (5.4 to 6.2) | 4.3 (3.8 to 5.0) | 4.1 (3.6 to 5.0) | 4.0 (3.4 to 4.7) |

The kept flags won the first and the second run in five rounds of six. **They lost the third in five, and the fourth in four.** All ranges overlap. [Twelve paired rounds](cluster-start.md#the-thresholds-and-the-compilers-threads) later put that loss at 2%.

## After the idle warm-up

Four workers of one slot in one cluster, with different flags, under AVX2. The shares of each one's samples in the compiler, plus those in code that was not optimised:

| | First run | Second | Third |
|---|---|---|---|
| 0.10.0 | 10.4 + 4.1% | 4.7 + 2.2% | 3.7 + 1.8% |
| **Kept** | 4.8 + 5.7% | 4.4 + 5.3% | 2.4 + 4.5% |
| The new rehearsal with the old thresholds | 11.0 + 3.5% | 5.0 + 2.2% | 4.7 + 1.6% |
| That with `Tier2ProfileDelayFactor=5` | 9.6 + 2.9% | 6.8 + 1.5% | 4.4 + 1.4% |

So it is a trade: the first run gains about 4 points, and later ones lose 1 to 3. We took it since a night is a first run. Two of 132 real workers had 8 + 9%, a third of the latter in the network's thread.

## One process a machine

Against the same flags on four workers, one process took 9% off a first run, 13 to 17% off later ones, and 2.2 s off the start. Its CPU time in a first run was 31 s against 38.
But nothing restarts a local worker, so a run would wait for ever after one crash. A new local cluster whose size is not named therefore has **two** workers, with the slots and memory that four had.
On the loaded machine, once, their start took 24 CPU seconds against 56, and their runs 3 to 4% less than four's, two of which were profiled. That needs a quiet machine.

## What is left

- C1 takes 4 s of a first run and 10 of the start. The three coordinators take another 21 to 30 CPU seconds to start.
- Thresholds cannot change in a running JVM. An idle worker wants low ones, and a busy one high ones.
- Matching the launcher's `CompileCommand` patterns takes 0.45 s of a worker's start and first run.
