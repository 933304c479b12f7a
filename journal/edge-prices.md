# Edge prices

The speeds and the failure rate are no longer constants: see [measured-costs.md](measured-costs.md).

## The problem

Streaming an edge is free until a machine is lost, and then all of its producers run again. Keeping blocks costs little
and undoes only that machine's work, but back through its whole lineage. A durable copy stops the lineage, and costs a
second trip over the wire. No one mode is right for every failure rate.

## The model

A mode's price is the seconds that it is expected to add to the run: its fixed cost, plus the failures expected while the
edge may still be needed, times the time to recover. Recovery depends on the modes of earlier edges, so edges are priced
in the order of their producers. That is greedy: an edge is not made durable for the sake of later ones, though later
ones grow dearer until one of them is. A rerun ends with its slowest task, at 1 + 0.25 √(2 ln n) times the mean.

All figures here come from the model, not from runs. For 30 billion events on 500 workers:

| Failures a worker-hour | First exchange: stream | keep | durable | Modes of all 67 edges |
|---|---|---|---|---|
| 0 | 0 | 24 ms | 3.8 s | all stream |
| 0.001 | 22 ms | 26 ms | 3.8 s | all keep |
| 0.1 | 2.2 s | 142 ms | 3.8 s | 55 keep, 12 durable |
| 10 | 221 s | 12 s | 3.9 s | 31 keep, 36 durable |

## The mean is not the goal

At the usual rate the cheapest mode for the first exchange is to stream, by 4 ms, and one lost machine would then repeat
the whole scan. The number that matters is the worst night. So streamed edges together may put at risk only half of one
machine's share of the work, or 0.5% of the run's.

That bound alone was not enough. On four machines it allows an eighth of the work, and the first plan spent it on five
small edges out of the dedup stage, each saving 0.1 ms or less, which put that whole stage at risk. Streaming must now
also save 0.1% of the run's time. In the settlement job nothing does, so at the usual rate `auto` keeps every edge.
Streaming pays where blocks would not fit in memory and their stage is a small part of the run, or on forward edges, whose
rows are lost with their producer in either mode.

## The rule, as of 0.11.0

| Mode | Always costs | When a machine is lost |
|---|---|---|
| `stream` | nothing | all producers of the edge run again |
| `keep` | memory or local disk at the producer | the others resend, and only its own tasks run again |
| `durable` | a synced copy on another machine | nothing before the edge runs again |

A mode's price is the time that it is expected to add: its fixed cost, plus the expected failures
times the time to recover through the edges before it. It allows for [spare copies](spare-copies.md). The cheapest wins, with two exceptions, both of
which lapse at a failure rate of 0. An edge is not streamed to save less than 0.1% of the run's time. And streamed edges
together may put at risk only half of one machine's share of the work, or 0.5% of it if that is more.
`--edges stream|keep|durable` fixes the mode of all edges but those of choices.

## The choice of modes in 0.17.0

Each edge is streamed, kept or durable. The planner takes the mode that is expected to add the least time, with the
recovery from failures counted in, but streams no edge for a tiny saving or at a large risk. `explain` shows the prices.
`--edges stream|keep|durable` fixes the mode of all edges but those of choices.

A cluster measures its links, disks, store, tasks and failures in its own runs, and remembers them across restarts. `explain --cluster` ends with
these figures, and says of each whether it is `measured`, `assumed` or `given`. They choose only the modes of edges.

A new cluster assumes 0.001 failures a worker-hour. Repeated losses during runs raise that rate, and a calm spell lowers it again.
`--failure-rate R` replaces it for one run.
