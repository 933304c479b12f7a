# Start-up: the JVM's cache and the rehearsal

## The problem

A nightly cluster is often cold, and every command is a new JVM. On the first version a night of a million events took 5 to
7 s on a fresh cluster, naive, and 3.3 s by default, of which little was work: binding alone took 0.6 to 1.3 s cold against
0.15 s warm, and pinning 902 files 650 ms against 50.

## Options

All on a busy 32-core machine.

| Option | Measured | Verdict |
|---|---|---|
| Bouncy Castle off the class path | One ledger member leads after 2.8 s and 6.6 CPU s, against 2.7 to 3.5 s and 8.6 | Taken. Netty loads it wherever it is present, and its jars are signed. The JDK's `keytool` now makes the certificates. The version with it is `64ed7fe`. |
| JDK 25's ahead-of-time cache as well | 1.3 s and 4.1 CPU s | Taken |
| Planning a made-up pipeline when a coordinator starts, and running one when a worker does | With the cache, the first default run of a million events takes 2.0 s from submit to visible, and later ones 1.0 to 1.3 s | Taken. `cluster start` waits for the coordinators' rehearsal. |
| An archive that the JVM writes by itself at exit | Not measured | Nodes are killed rather than exit, and several clients would write one file |

The cache holds for one build and one JDK, so the release archive cannot carry it. The launcher records it at the first
call, which takes about 15 s and 83 MB. The recording plays coordinator, workers and client in one process on a made-up
pipeline, so that nothing is trained on the settlement job.

## A wrong guess

We took Bouncy Castle for free, since only one command called it. The cost was in every process that opened a socket.

## The idle warm-up

On 168 real machines the compiler took 10.7 s of a worker's only core in the first run, and the first upload 1.5 to 3 s. The warm-up
of the time was a few seconds of one small plan, without ranges, samples or the S3 client. A worker waits for hours, so it can do more.

CPU seconds for [one worker's tasks of the 500-worker plan](one-core.md), on one pinned core, each line one JVM:

| Warm-up | Its cost | First run (compiler) | Second | Third |
|---|---|---|---|---|
| The old one | 3.9 to 5.2 | 13.4 (3.1), 16.3 (3.9), 13.1 (3.0) | 10.1 to 10.6 | 9.1 to 9.5 |
| All common operators, one round | 4.3 | 12.7 (3.0) | 9.4 | 9.1 |
| 10 rounds, with changing data and keys | 17 | 10.3 (1.2) | 9.1 | 8.7 |
| **16 rounds (kept)** | 23 to 24 | 10.2 (1.4), 10.0 (1.2) | 10.0, 9.2 | 9.9, 9.3 |
| 30 rounds | 38 | 10.8 (1.3) | 10.0 | 10.4 |
| 16, every fourth of many tiny passes | 21 to 22 | 9.0 (1.0), 10.2 (1.3) | 9.5, 9.4 | 9.3, 9.2 |
| 16, with `Tier4InvocationThreshold=50000` | 22 to 24 | 10.5 (1.1), 10.3 (1.1) | 9.8, 9.7 | 9.6, 10.3 |
| 10, with trap limits of 0, so that unseen branches are compiled too | 18 | 11.8 (1.1) | 11.2 | 10.6 |

What the compiler still does is mostly code that runs once for each batch. Tiny passes were meant to reach it, and the gain was
within the noise. The S3 client is warmed by uploads to an HTTP client without a socket, since a worker does not know the bucket before a run.
A first task interrupts the kernel's rounds, but not that step. Of its 2.2 to 2.5 CPU seconds on one core (three JVMs, no AOT cache), 1.6 to 1.8 build the client and
make the first upload, which a run on S3 would pay itself. So one that arrives just then loses at most 0.7 s, once, and we left it.

Only the first round runs at once. The others start after 5 s, each when the machine is less than half busy, and the first task ends them for good. A low
thread priority would leave out the compiler's threads. The machine's load alone misses workers that are confined to a few cores, so each
also tries for 5 ms whether it gets a whole core.

On a real local cluster of two workers of one slot and 1 GB, left idle first, the workers' CPU seconds for 50 million events were
7.2, 6.8 and 6.1 in three runs, against 9.9, 6.4 and 6.5 for `4b1af75` beside it. The machine was busy, and the warm-up took two minutes.

It does nothing for a cluster that is started for one run, so the one-machine benchmarks do not gain from it. Nor do they lose: in three
pairs on six cores, a first run of 50 million events took 3.6 to 4.6 s against 3.6 to 4.8, and of a million 1.7 to 2.0 against 1.8 to 2.3.

## Warming up on whole runs

With folds and the new exchange, a real worker's compiler was back at 3.0 s in a first run, 1.9 in the second and 1.1 in the fourth.
The JVM's log of one first run showed why. About 1,000 methods were compiled for the first time and 180 optimised, of which only 33
had been optimised before and thrown away. So it was mostly code that the warm-up never ran, and not a wrong profile: the worker's
core, folds, row samples, filters and arithmetic in Java. The first JDBC connection of a process also starts the flight recorder's
metadata, and a worker made that connection for its first sample, with the leader waiting.

A hand-made plan has to follow every change of the planner, and had not. Now the real planner plans a made-up pipeline, and the real
scheduler and 4 to 9 real worker cores play it on one thread, with a queue for a network. Nine such runs replace 15 of the 16 rounds.

Two workers of one slot and 3 GB that were told of one processor, 60 million events in 30 files, S3, the cache recorded, all results audited.
CPU seconds of one worker, the mean of the two. The lines ran side by side, once, at a load of about 100 on 32 cores, which makes
every figure larger than on a real machine. The warm-up's include the start of the process and the JVM's log.

| | Warm-up | First run (compiler) | Second (compiler) |
|---|---|---|---|
| 16 rounds of the hand-made plan | 49 | 7.7 (1.35) | 6.3 (0.64) |
| One round and 9 played runs | 52 | 6.4 (0.75) | 6.9 (1.37) |
| **The same, `Tier4MinInvocationThreshold=150` and `Tier4InvocationThreshold=50000` (kept)** | 50 | 6.4 (0.64) | 6.1 (0.46) |
| The same with other thresholds, those of C1 at a third or less, and no type profiles | 53 | 6.6 (0.54) | 6.1 (0.54) |
| 7 rounds and 6 played runs, the kept flags, and trap limits of 0 | 55 | 6.5 (0.58) | 6.0 (0.21) |

The kept flags send a method with a loop to C2 after 150 calls, which the warm-up reaches, and one without after 50,000, which a run
seldom does. Without them the warm-up only moved the compiler's work into the second run.

**Losers.** Raising the thresholds for loops as well (2,000 calls and 100,000 turns) cut the compiler to 0.6 s, but the tasks took 5.1 s
for 4.2, and still 4.9 in the second run; that was on 900 small files. Trap limits of 0 leave the least to compile, and made the tasks
4 to 6% slower in both trials. Method profiles in the cache were left at the JDK's default, and not measured apart.

Two more pairs with the final flags gave first runs of 5.3 and 5.5 s (compiler 0.6 and 0.5) against 6.2 and 6.0 (1.05 and 1.0), and second runs
of 5.5 and 5.8 against 5.2 and 5.4. Those builds also differ in their transport. So a first run now costs what a second does, and a second has not gained.

**On 64 real workers the played runs without the flags did not help:** the compiler still took 3.0 s in a first run and 1.8 in the second. That build
also had a trial of a vector decoder that could run beside the tasks. Two workers on one machine send far fewer messages than 64, so this
experiment says little about the compiler's work on the network's code.

A worker with less than 500 MB of heap keeps the 16 rounds, since the planner and its databases would stay in its memory.

## Winning back the fixed costs of 0.3.0

On 8 cores and 200 million events, 0.3.0 took 6.3 s in a first run and 5.4 s later, against 5.7 and 4.5 for 0.2.0. Unless said otherwise, the
figures here are from 8 cores of a busy Zen 5, with four workers of two slots, the variants in turn, and each cluster's last output checked.
Wall times moved by a tenth with the neighbours, so most verdicts rest on the CPU seconds of single threads.

| Change | By itself |
|---|---|
| The trials of vector code run as a worker starts, now that they take half a second | A cluster that was never idle had never used vectors. Snappy fell from about 10 CPU s a run to 3.4, with the new decoder. |
| Coordinators of a local cluster of up to 16 workers use only the quick compiler | Their CPU in a first run fell from 7.4 and 7.9 s to 4.4 and 3.7, and later from 3.2 to 4.4 s to 2.4 to 3.1. |
| The serial collector, and promotion at the first collection | On one core, 0.29 s a run became 0.15 (below). On 8 cores, 1.7 to 2.5 s became 1.5 to 2.0. |
| The cache is recorded on the long made-up job | Outside tasks, folds and collections, workers took 10.9 and 12.2 s of a first run against 13.1 and 14.1, and 3.7 to 4.4 s of a second against 4.9 to 5.2. One first run of each is left out, for the cause in the next row. |
| A large worker joins after the first steps of its warm-up | When touching the heaps was slow, those steps fell into the first run, and that figure was 21 to 26 s: in 3 of 14 starts before, and in none of more than 20 after. |
| Less inlining again: 8 levels, and hot methods of up to 150 bytes | About a tenth off the same figure. On a quiet Zen 3, five of six runs were faster (below). |
| The client's cache holds a TLS handshake | 0.59 s became 0.50 for a refused run over TLS. |
| The client builds its codecs while it reads its options | 0.34 s became 0.30. The options' library is compiled for Java 5, so the cache cannot hold its 170 classes. |

Collectors, as CPU seconds of a worker with one core and 3 GB, in its second and third run of 50 million events:

| | |
|---|---|
| Parallel with two threads, promotion at the second collection (0.3.0) | 0.29, 0.29 |
| Serial | 0.24, 0.21 |
| Parallel with one thread, promotion at once | 0.24, 0.18 |
| **Serial, promotion at once** | 0.14, 0.15 |
| That with half the heap young, or with 64 MB | 0.21, 0.15; 0.36, 0.44 |
| Serial with large survivor spaces, promotion as late as possible | 0.23, 0.26 |
| G1, whose concurrent threads are not counted | 0.15, 0.14, with tasks up to a tenth slower |

Heaps over 4 GiB keep the parallel collector for the sake of their pauses, which we did not measure.

On a quiet Zen 3 with seed 52907, at `51c2bc6`, before Snappy was tuned for AVX2. Seconds, all outputs equal:

| | First runs | Second runs |
|---|---|---|
| 0.2.0 | 7.30, 7.70, 7.44 | 6.00, 5.70, 6.21 |
| That commit | 8.01, 7.31, 7.06 | 6.09, 5.99, 5.08 |
| **With less inlining (kept)** | 7.90, 7.03, 6.40 | 5.83, 5.50, 5.16 |
| That, and no optimizing of code that only starting uses | 7.73, 7.35, 7.22 | 6.14, 5.89, 5.19 |
| With higher thresholds for loops | 7.33, 7.72, 6.44 | 6.06, 6.58, 5.55 |

**Losers.** Without the cache's method profiles a first run took 2 to 4 CPU s more. Two compiler threads in place of four changed nothing.
Playing three whole runs before joining took 4 CPU s off a first run, a tenth, but added 2.7 s to the start of a local cluster. Whoever starts one
for a single run would lose, so only a benchmark would gain.

**What is left.** A first run on a cluster that was never idle still has about 10 CPU s of compiling. After the whole warm-up, a worker among four compiles for
0.5 s, with no peak in its log. One among 200 takes 1.5 s.

## A real worker's log

On 200 workers, the first four runs of the same processes took 25.9, 23.7, 23.1 and 21.9 s. One worker's log of the compiler had 153 optimised methods in
the first run, 136 in the second and 83 in the third, with no peak. Most run once a block, a page or a message, and reached their thresholds only then.
More made-up runs move more of them ahead, so a worker now plays 21 and not 9, and sends three times the messages. A large cluster's coordinator plans 48 times, not 12.

| Compiler's CPU seconds, the mean of 200 workers | First run | Second | Third |
|---|---|---|---|
| Before, twice | 1.54, 1.51 | 1.19, 1.18 | 0.66, 0.74 |
| After, three times | 1.27, 1.39, 1.44 | 0.72, 0.75, 0.77 | 0.45, 0.48, 0.48 |

We had hoped for the first run, and mostly the second gained. What only real peers and real files reach is still compiled in the first. The builds also differ in their limits on inlining.
A low priority for the compiler was not tried: on one core, a hot loop that had lost its code would stay slow.

One worker's log of the collector showed a full collection of 0.16 to 0.38 s in the middle of every second or third run, for the dead blocks of the runs before. Among 200 workers
that is likely to hold up most stages. A worker now collects when its last run ends. This was not timed apart.

## A worker's start in 0.17.0

Run one worker a machine. One with more than about 6 GB uses the G1 collector, and takes its memory only as it needs it.
So that its slots do not all wait for one thread, a worker with three slots or more also uses G1 if it has under 200 MB of heap for each.

A first run is quickest on workers that were started a few minutes before. A new worker runs made-up work for about a minute and a half of one core, so that the JVM has compiled the
engine and loaded the S3 client, and then logs `Warmed up`. It pauses while its machine is more than half busy, contacts nobody but itself on 127.0.0.1, and
stops for good at its first task. Without it a first run takes about a third more processor time.

A worker with 1.7 GB or more warms up for a few seconds before it joins, unless a run is going on or is being admitted. With four cores and 6.5 GB it then joins at once, and warms up beside the run. It always compiles its vector code for Snappy and CSV, which
can halve the work of a scan, and logs `Snappy is decoded with vectors` and `CSV is searched with vectors` if that code proves faster.
