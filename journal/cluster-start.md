# The cluster's start

## The problem

`cluster start` took 10.9 s in 0.11.0, against 9.5 in 0.8.0. That was all that the first run had gained.

A new cluster first waits 1.5 s for three runs of `keytool`. Its seven JVMs then keep 8 cores busy, so the rest goes with their CPU time. Of 59 sampled seconds on an Emerald Rapids, the workers' compilers had 22,
the coordinators' 6, their rehearsals 5, the workers' first made-up job 5, and **the trial of vector code for Snappy 5.6.**

That trial calls its code until it is optimised, and a factor in the launcher makes that happen after 75 calls. When we [raised the thresholds tenfold](what-to-compile.md), we forgot the factor.
This explains a third to a half of the growth. We did not find one cause for the rest, but the cache that each node loads has grown from 98 MB to 120.

## Each change's own gain

Four workers of two slots on 8 cores of an AMD EPYC without AVX-512, two clusters at a time, in random order. Each row adds to the one before. The host was busy in the first three of six rounds,
so the table has both. Medians, and the range:

| | Seconds, all 12 starts | The last 6 | The nodes' CPU s in those |
|---|---|---|---|
| 0.8.0 | 9.50 (8.89 to 13.78) | 8.97 (8.89 to 9.81) | 53.8 |
| Before | 10.80 (9.66 to 15.87) | 10.09 (9.66 to 11.01) | 63.6 |
| Both roles' certificates are made side by side | 10.27 (9.41 to 14.64) | 9.54 (9.41 to 10.99) | 62.0 |
| One round of hashing for Netty's key stores, not 10,000 | 9.89 (9.41 to 14.07) | 9.65 (9.41 to 11.39) | 62.6 |
| The trial's factor is mended | 9.84 (8.78 to 14.66) | 9.16 (8.78 to 10.42) | 59.3 |
| No command for the compiler has a wildcard in its class | 9.34 (8.79 to 14.17) | 8.91 (8.79 to 10.43) | 57.5 |
| **A follower rehearses one plan, not four** | 9.07 (8.15 to 13.18) | 8.64 (8.15 to 9.30) | 54.6 |

**So the start takes 0.96 of 0.8.0's time, where it took 1.13.** Single steps are within the ranges. On the loaded Intel machine, twelve pairs with 0.8.0 were level.

Netty puts a node's key into a store for each TLS context, in memory and under an empty password, so those rounds protected nothing. In the profile they fell from 1.8 CPU seconds to none.
The compiler matches its commands against every method in its queue, each time that it takes one. A class with a wildcard is compared as text, and any other by its address. The one that kept the vector library's methods from being compiled is gone.
A follower that later leads makes its first plans with colder code. We did not time that, nor a start on real machines after a loss of power.

## The thresholds, and the compiler's threads

Four clusters ran at once on that kind of machine, each on 8 cores, and changed places in each of 12 rounds. The night had 200 million events (seed 60317), and every first run equalled the reference.
The first row has medians, without the follower's change. The others are the mean difference from it within a round, and its standard error.

| Seconds | Start | First run | Second | Third |
|---|---|---|---|---|
| **Kept** | 11.46 | 6.63 | 5.13 | 4.89 |
| Before these changes | +1.06 ± 0.12 | +0.04 ± 0.06 | +0.02 ± 0.08 | 0.00 ± 0.09 |
| The workers have 0.10.0's lower thresholds | +0.21 ± 0.12 | +0.22 ± 0.07 | -0.09 ± 0.07 | -0.11 ± 0.04 |
| They have two compiler threads, not four | -0.86 ± 0.13 | +0.18 ± 0.05 | +0.22 ± 0.05 | +0.04 ± 0.08 |

Fourth runs differed by -0.28, -0.14 and +0.06. We do not trust those, since the cluster that started last then had the machine to itself.

So the first three runs do not pay for the shorter start. **The high thresholds stay.** They cost a later run 2%, and not the 15% that [six clusters had suggested](what-to-compile.md#on-another-machine), and a night is a first run.
Fewer threads mostly leave the compiling to the runs, so we left them. Whoever starts four workers for a single night would gain 0.7 s from `RECKON_JAVA_OPTIONS=-XX:CICompilerCount=2`, which we tried only on workers.

## What lost

These are flags, so none was committed. Each was given to one worker of a cluster, once. CPU seconds of its start and of a quarter of the first run, beside those of a neighbour without it:

| | With | Without |
|---|---|---|
| Loops report to the compiler a 16th as often. A fifth of what a start optimises is loops that are under way. | 9.1 + 9.6 | 10.4 + 8.8 |
| Less inlining in C1 | 10.1 + 8.8 | 11.1 + 8.5 |
| Fewer optimisations of loops | 10.7 + 9.6 | 11.1 + 8.5 |

All three move time into the run. Only the second may gain in all, and one try cannot tell.
Higher thresholds for the JDK's class generator in the rehearsal did not keep nodes from optimising it. We had also guessed that the 900 to 1,200 classes which each node generates for method handles were the cause. They take 1.1 CPU seconds in all.

## What is left

- The trial still takes 2.7 CPU seconds in four workers, since it goes on calling while the compiler works.
- The rehearsal has one coordinator, so the cache lacks about 800 classes of Raft's links.
- C2 spends about 4 s on the JDK's and Jackson's code, much of which only a start uses. A file of directives could exclude it.
- `keytool` still takes a second, in which seven cores idle.
