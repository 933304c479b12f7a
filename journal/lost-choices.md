# A lost choice revokes only its readers

## The problem

Forty choices were agreed in one round, but the loss of one started the whole run again.

## Options

A `Revoke` command with a generation for each item keeps the execution. Then every block, fold, cache and inventory needs the generation too, since a reader takes a block from whichever attempt
delivers it first. One forgotten place would mix two draws. It also changes the ledger's format. It was not built.

The execution number already fences all of those. So the run still restarts, and the new execution *inherits*:

1. The leader works out the stages that do not depend on the lost choices.
2. It has their choices agreed again, unchanged, in the new execution.
3. Only then do the workers move those stages' output over, and drop the rest. The leader takes over from their inventories, as after an election.

The order matters. Were output inherited first, a new leader could find a choice's readers finished and the choice itself open, and draw it again.

## Gain

| Forty choices, both holders of one lost | Before | Inherited |
|---|---|---|
| Simulated on 24 machines, 160 s of tasks | 18.2 s, and 319 s of tasks | 12.0 s, and 170 s of tasks |
| Ten worker processes, two killed after the round, three runs | not run | 1.4%, 3.9% and 2.3% redone |

In the real runs, the two tables that read each choice showed the same draw.

## Costs

It takes one more round. Attempts that were running are cancelled, at most one a slot, and pushed blocks are pulled again. A worker that is away at that moment inherits nothing.
If the leader is lost between the restart and the inheritance, the run starts from its input.
