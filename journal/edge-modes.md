# What the edge modes cost

The speeds and the failure rate are no longer constants: see [measured-costs.md](measured-costs.md).

## The question

The planner prices each edge from a formula. Does its choice hold up against the real scheduler's recovery?

## Simulated

32 one-core workers, the mean of 40 nights in seconds (`Experiments modes 32 40`). A failure destroys a machine. The chain
is a scan of 240 s a worker that leaves 50 MB, and then four exchanges of 1 GB a worker. The letters are the modes that
`auto` chose, edge by edge. The default rate is 0.001.

| Plan | Failures a worker-hour | Stream | Keep | Durable | Auto | |
|---|---|---|---|---|---|---|
| Chain | 0 | 528.6 | 526.3 | 765.1 | 528.6 | SSSSS |
| | 0.001 | 541.4 | 533.7 | 764.5 | 533.7 | KKKKK |
| | 0.01 | 544.4 | 537.4 | 766.5 | 529.2 | DKKKK |
| | 0.1 | 680.8 | 582.7 | 787.9 | 559.7 | DKKKK |
| | 1 | 1,326.9 | 889.0 | 1,163.1 | 817.0 | DDKKK |
| Settlement outline | 0 | 27.1 | 27.1 | 34.3 | 27.1 | all S |
| | 0.001 | 27.3 | 27.3 | 34.5 | 27.3 | all K |
| | 0.01 | 27.8 | 27.4 | 34.5 | 27.4 | all K |
| | 0.1 | 27.4 | 27.3 | 34.5 | 27.5 | small edges D, the rest K |
| | 1 | 30.2 | 28.1 | 35.1 | 28.3 | the same |

Auto is within 1% of the best fixed mode everywhere. On the chain it beats all three, by 4% at 100 times the default rate
and by 8% at 1,000 times, because it syncs the scan's small output and nothing large. The chain was made to have such an
edge; the settlement job has none worth syncing. Differences under 2% are noise.

Streaming never won. Keeping costs nothing while blocks fit in memory, and the simulator's disk hid the rest behind the
network. So `keep` is the right default, and `stream` is for when scratch is short.

## On real processes

200 million events on 8 workers, with one worker killed. Seconds, and in brackets the task seconds redone. The machine
had a load of 44 to 82 on 32 cores, so the times are rough; the redone work is the firmer figure.

| Kill at | Stream | Keep | Durable |
|---|---|---|---|
| None | 8.6 | 10.0 | 9.8 |
| 1.5 s | 18.4 (55.7) | 13.0 (2.1) | 12.2 (0.2) |
| 3 s | 21.5 (61.7) | 10.9 (2.8) | 11.5 (0.3) |
| 4 s | 17.4 (50.1) | 9.2 (3.9) | 12.2 (0.6) |

Under a kill, streaming is clearly last. Keep and durable cannot be told apart here, where the wire is loopback.

The first row of kills showed a fault: at 1.5 s few tasks had finished, yet 154 ran again. Producers that finished after
the loss had kept the lost home's blocks, and were rerun all the same. That is mended (aa231b3), and the simulated table is
from after it; the streamed column here is from before, so it overstates an early kill.

### A long run under random kills

The naive plan is the long one. Workers are destroyed and replaced at random, by the same schedule for each mode, so a
slower run meets more kills. 8 workers of 1 GB on 8 pinned cores, on a machine with a load of 35 to 60; one run each, and
every output equal to the reference.

    bin/reckon bench --events 2e8 --workers 8 --slots 1 --worker-memory 1g --cores 8 --plan naive \
        --faults random-kills@8 -- --edges MODE --failure-rate 56

| Night | Mode | Calm | Under kills | Kills | Redone |
|---|---|---|---|---|---|
| 200M events, a kill every 8 s | auto | 31.7 | **46.0** | 6 | 17% |
| | keep | 29.3 | 48.2 | 6 | 25% |
| | durable | 44.7 | 67.0 | 9 | 14% |
| | stream | 33.2 | 94.1 | 10 | 139% |
| 50M events, a kill every 4 s | auto | 10.0 | 16.9 | 2 | 55% |
| | keep | 9.2 | 17.1 | 2 | 17% |
| | durable | 10.8 | **11.1** | 2 | 0.4% |
| | stream | 9.7 | 18.6 | 2 | 81% |

The long run has the simulator's order: auto, keep, durable, stream, with auto and keep within noise of each other. The
short one, which we ran first, does not: durable won by a third. Its copies cost 1.6 s there, on loopback, where the prices
assume 75 MB/s and charge 11 s for the first edge alone. So the prices can choose wrongly on a network much faster than
they assume. We did not find why auto redid more than keep in that run.

## Against retrying the whole job

5,000 tasks of 0.2 h at 0.001 failures an hour, on 200 workers, with an hour shrunk to 10 s (`Experiments whole 200 100`).
36 of 100 nights had no failure, which is when a job that is retried whole succeeds; the known figure is 37%. With kept
edges all 100 were published. They redid 0.23% of the work on average, and 1.1% on the worst night, and took 50.0 s at
best and 56.0 s at worst. The shrunken hour makes the time to notice a failure count 360 times too much.

That worst night was once read as a miss of the 1% target for one lost machine. A rerun that counted them showed that it
loses three machines of the 200. Nights that lost one redid at most 0.49%, which is that machine's own share.
