# Move rows once, and derive small values

## The problem

The full night's plan had 40 stages and a chain of 18 waits. On 64 real one-core workers the stages between the dedup and the
last one took 4.5 to 5.0 s, of which a worker was idle for 1.5. Two things made the chain long:

- The billable rows crossed the network by customer three times: as partial totals for the tiers, as partial totals for the invoices,
  and whole for ranking the lines. A task sees a customer about once, so the partial totals were hardly fewer than the rows.
- Every spread window cost up to four waits: a sample, a stage that cut it, summaries, and a stage that made offsets of them.

And two tables of 6 million rows, the customers and their tiers, went to every worker, so a worker's cost grew with the night.

## Options

| | Price | |
|---|---|---|
| Hash by customer once | The largest customer has 4 to 9% of the lines, which is 20 to 45 shares on 500 workers. The window would move its rows again. | not built |
| Hash, with hot customers salted | Serves the aggregates and joins, but salt is no order, so the window still moves the hot rows and waits for their cuts. It also needs the hot keys in the sample. | not built |
| **Ranges over the window's keys and order, before the aggregates** | One move. A hot key is spread by the order, and only keys that straddle a cut need anything more. | kept |
| Send cuts and offsets through the leader with end marks | The leader's work becomes workers times tasks, and it would have to run operators. | not built |
| **Producers broadcast, and every reader derives the value** | Each reader repeats a few milliseconds of work, and no new operator is needed. | kept |

## The design

`MoveRowsOnce` looks for a shared step whose rows a later window will cut into ranges, and which are also aggregated by the window's keys.
It moves them at once if that sends at most 1.25 times the bytes of the window's input and the partial totals. Each later operator has its own test:

| Operator | Runs in place if | What still moves |
|---|---|---|
| Aggregate | its keys are those of the ranges, and its calls split | partial results of the keys at cuts |
| Join | its equal keys cover those of the ranges | each row of the other side, to the ranges that can hold its key |
| Window | its keys and order begin as the ranges' do | one summary a piece |
| Union | one branch has at least half of the rows | the other branches, by the same cuts |

Any cuts give the right rows, so they may come from anywhere. `UpstreamSample` reads them from the files beside the scan, provided that at least
half of the sampled rows reach the cut; no range then has more than twice its share. That takes the cuts off the chain.

`SmallValues` replaces "collect, compute, broadcast" by a broadcast of the inputs wherever that shortens the chain. On its own that would
be a message for each pair of workers, so the exchange's `Collector` gathers a stage's small blocks on one worker and sends them down one tree.

## What it gave

The plan of 30 billion events for 500 workers, by `explain`:

| | Stages | Waits | Estimated bytes shuffled |
|---|---|---|---|
| 0.2.0 | 40 | 18 | 158 GB |
| Now (`3664c57`) | 26 | 8 | 114 GB |

On 64 workers with 3.84 billion events, the same processes with both rules on and off (`--without`), in seconds. These runs were not audited.

| | Dedup | From there to the last stage | Both | Idle share until the first upload |
|---|---|---|---|---|
| Off | 3.3 | 4.6 | 7.9 | 0.22 |
| On | 3.8, 3.6 | 2.6, 2.4 | 6.4, 6.0 | 0.18 |

So the two gain 1.5 to 1.9 s there. They were not timed apart. The dedup stage gets longer since it now sends the rows.
The bytes on the wire hardly changed at this size, 8.5 GB against 8.6: the estimate is of decoded bytes.

## Wrong guesses

- The first version had 12 waits. It moved the rows at the first step that had the customer, the day's events, before the filters and joins that narrow them.
- We expected the customers' own dedup to be free, since it runs beside the scan. It is off the critical path in time, but it is a wait in the chain.
  Reaching 8 needed the tiers' cuts to come from a sample of keys (`GroupSamples`).

## Left

The customers still go to every worker for the first join, before the rows have moved: 107 MB at 500 workers. Their index is now built while the
scan runs, but on one core that only moves the cost. Its [later form](after-the-scan.md#three-designs) is smaller, and quicker to probe.
