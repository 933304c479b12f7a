# Draining, zones, and edges behind durable ones

## The problem

A spot machine gives about 30 s of notice, and a worker ignored it. And after the loss of a third of the machines, `durable` recovered worse than `keep`: a ninth of the outputs
lost both copies, and their input had been freed, so the whole scan ran again.

## Draining

The leader names an heir for each output that only the draining worker has, choices first. A worker could choose heirs itself, but only the leader knows which outputs count and who else is leaving.
The heir reports the attempt as finished, as the repair of a durable copy does, so a new leader needs nothing but the inventories.

| A third leaves mid-run | Killed | Drained |
|---|---|---|
| Simulated, 132 machines, three seeds | 48, 47, 48 s; 20% redone | 42, 47, 42 s; under 0.5% redone |
| Six processes on a busy machine, 60 million events, one run each | 170 attempts for 161 tasks | 161 attempts, and the workers had exited after 0.8 s |

The first version also handed over attempts that were still uploading. Their results have no files yet, so the heir's report finished the task without them, and the run
was published with a file missing. 21 of 1,000 random nights showed it, and no hand-written test did. Only an output that counts is handed over now.

On a `stream` edge the worker stays until its blocks are read, and a few tasks may still run again.

## Zones, and keeping what is behind a durable edge

Thirty of 90 simulated machines are destroyed in the last stage. These are medians of three seeds, with the share redone:

| | 60 million events a worker | 15 million |
|---|---|---|
| `keep` | 44.7 s, 25% | 12.7 s, 31% |
| `durable` in 0.8.0 | 69.3 s, 43% | 18.8 s, 46% |
| With earlier edges kept while there is room | 70.1 s, 43% | 14.9 s, 20% |
| And with three zones, of which one is lost | 40.7 s, 5% | 12.8 s, 14% |

Room means memory here, so that a calm night never spills for it. That is why it gains nothing at full size, where zones do it all. Counting the disk as room is untried.
