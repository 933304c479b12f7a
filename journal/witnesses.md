# A leader that is lost together with a worker

## The problem

A new leader knows only what the workers' inventories say. It therefore ran again every finished task of a worker that had gone with the old leader, needed or not.
If that task's input had been freed, all of its producers had to run first.

## Options

| Design | Cost | |
|---|---|---|
| Free no edge | Memory and disk on every calm night | not built |
| Log finished tasks in the ledger | An entry for each stage, and a new stored format | not built |
| Tell every worker | Workers times tasks | not built |
| **Tell one more worker, and only of tasks that depend on a freed edge** | One message a worker when an edge is freed | chosen |

The witness is in another zone if there is one, and otherwise on another machine. A worker's tasks share one witness, so that few pairs of losses matter. When either of the two is lost, the leader names another.
The new leader takes such a task for finished and without a holder, as the old one would have. It does so readers first: a producer that is recalled before its reader is asked for again in that reader's name.

In `WitnessTest`, the loss of the leader with one of nine workers repeats that worker's 4 scan tasks of 36, and with a zone of three, 12. This has run only in the simulator.

## What is left

The lost worker's other tasks still run again even where nothing needs their output. An inventory that comes after the takeover has ended is not used as a witness.
