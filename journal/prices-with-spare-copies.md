# Prices that know of spare copies

## The problem

[Spare copies](spare-copies.md) made `keep` quick under frequent losses. In the 10 simulated nights of `LearntPricesTest` it took 34.1 s, and `auto`,
which made most edges durable, 36.5 s. We blamed the prices. Over 200 nights, though, the three modes were level: 38.6 s for `keep` and `durable`, and 38.2 for `auto`.
On links ten times as fast as assumed, where a copy costs next to nothing, `durable` should have won.

## The changes

Night by night, two of the ten stood out, with 130 task seconds redone where the others had at most 21. Two machines had gone within a second or so and taken both copies of a block.
The edges behind it had been dropped for room, so the whole scan ran again. **So the first fault was the scheduler's.** A run that has had two failures now keeps those edges, as a run with kept edges does.

The prices then got three corrections:

1. Only a run's first two failures are sure to cost a kept edge a rerun. For the rest it pays a spare copy, if that is cheaper.
2. A stage's edges are priced together. A task runs again for any edge that it has lost, so copying the small sibling of a large kept edge saves nothing.
3. A block is at risk from the middle of its stage, not from the start, and no task waits for a spare copy.

| Simulated means, s | Fast links, a loss every 5 s, 100 nights | Assumed links, rare losses | 16 workers, assumed links, five failures a run, 30 nights |
|---|---|---|---|
| `keep` | 38.4 | 25.9 (200 nights), 26.0 (100) | 34.3, and 35.4 with another schedule |
| `auto` before | 38.1 | 26.4 (200) | not run |
| Edges behind durable ones stay | 36.7 (`durable` 38.5 to 36.9) | not run | not run |
| And corrections 1 and 2 | 36.7 | 26.0 (100) | 38.1, 11% behind |
| And correction 3 | the same modes | not run | 36.5 with the other schedule, 3% behind |

The test's ten nights now take 32.4 s against 34.1, and it again requires `auto` to beat `keep`. Before correction 3, `auto` was within 3% of the best fixed mode, or ahead of it,
in the other 15 settings of `ModeTrial 16 30`. That trial moves an edge's bytes unpacked, nearly three times what the prices expect, so it makes copies look worse than they are.

## On real processes

50 million events on 8 workers of one slot, each rate on 10 cores of a quiet machine, before correction 3. A round runs all four modes under one schedule of kills.
Each rate had three fresh clusters with one round that is not counted and up to five that are. Every output equalled the reference.

    bench/edge_modes.py --input NIGHT --expected REFERENCE --workers 8 --rounds 5 --seed SEED --gaps 20 5 2

| A kill every | Rounds | Kills in the runs of `auto` | Stream | Keep | Durable | Auto | Over the best |
|---|---|---|---|---|---|---|---|
| 20 s | 14 | 1 | 1.78 | **1.74** | 1.94 | 1.75 | 0% |
| 5 s | 14 | 5 | 2.14 | **1.94** | 2.18 | 1.88 | -3% |
| 2 s | 11 | 18 | 3.55 | **2.43** | 2.90 | 2.65 | +9% |

The seeds were 25580, 14912 and 27184. A time limit cut some rounds short, and those are left out for all modes. At the high rate the standard error is about 0.4 s, so 9% cannot be told from 0 or from 20.
One run makes all of that gap: 6.4 s with six kills, where `keep` had ended after four.

After correction 3 we ran it again in the same way, on six fresh clusters for each rate: three at 6599870a with a change to the commit's look at CSV files, and three at db0806ad.
The nights had the seeds 61357 and 73019. Every counted output equalled the reference. These are the means of the whole rounds, with the worst run in brackets.

| A kill every | Rounds | Kills in the runs of `auto` | Stream | Keep | Durable | Auto | Over the best |
|---|---|---|---|---|---|---|---|
| 20 s | 20 | 3 | **1.63** (2.7) | 1.66 (2.3) | 1.86 (2.5) | 1.60 (2.1) | -2% |
| 5 s | 18 | 12 | 2.00 (5.6) | **1.87** (4.3) | 2.04 (3.3) | 1.91 (4.1) | +2% |
| 2 s | 14 | 27 | 3.21 (7.1) | **2.59** (4.9) | 2.77 (5.6) | 2.26 (3.7) | -13% |

The standard errors of `auto` and `keep` are about 0.05, 0.15 and 0.2 to 0.3 s. At the high rate the time limit left two or three rounds a cluster, so the order of the modes was not rotated in full.

## What is left

- Twice the calm time under a kill every tenth of a run is not shown on 32 workers or more. Our one try on a quiet machine ended before its first run, since the reference of 600 million events filled the disk.
- `bench/churn.py` kills a worker every tenth of a calm run. With 8 workers and a kill every 0.5 s, workers died faster than they started, and the run failed after 126 s,
  when one task had used its 24 attempts. Attempts that finished and were then lost with their worker counted towards those. [They no longer do](late-copies.md#attempts-that-go-with-their-workers).
  Run again on 40 million events and 8 loaded cores, with a calm run of 6.6 s and a kill every 0.66 s, **the run neither failed nor ended** in seven minutes. Of 641 killed workers, only about 120 had got as far as joining.
  We then stopped the kills, and it was published 24 s later, equal to the reference. That rate needs a worker's start to be short beside the run, or many more workers.
- Spare copies of a stage that has been read are not renewed, so a double loss late in a stormy run can still cost most of a scan.
