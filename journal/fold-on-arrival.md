# Fold on arrival

## The problem

In 0.2.0 a task began when it had all its blocks. On 64 real one-core workers a worker was idle for 1.4 to 1.6 s at the end of the scan,
with nearly all of the dedup's input in its inbox, and the dedup stage then took 3.7 to 4.2 s.

## Options

| | | |
|---|---|---|
| Start the consumer's task early, and let it block on its input | It holds a slot, so one-slot workers deadlock or need a second kind of slot. The leader must schedule, copy and steal tasks that cannot end. A failed producer reaches into running consumers. | not built |
| The leader assigns fold steps | Its work becomes producers times consumers. | not built |
| **The worker folds by itself, into soft state** | The leader's protocol does not change, and neither does recovery. A wrong guess of where a task will run wastes the work. | kept |

## The design

A `Fold` is a dedup, aggregate, window or join table whose input comes straight from edges. A worker knows which partitions are at home
with it, and folds their whole blocks in steps of 0.5 to 4 MB. A task takes the state only if every block in it is among its own
input, and reads the rest. In every other case it reads them all. So a block counts once and whole without any bookkeeping
of attempts, and a retry, copy, steal, failover or shortage of memory only drops a cache. States use the memory that running tasks leave, and lose it first.

An error in a fold drops the state and says nothing. The task meets the same rows and reports it, so errors do not depend on timing.

## What it gave

64 workers, 3.84 billion events, three runs each on new processes, at `3488776`. "Off" is the same build with a leader that announces no folds. All were audited right.

| Seconds | Scan | Dedup | Until the last stage | Last stage | A worker's CPU in tasks | In folds | In GC |
|---|---|---|---|---|---|---|---|
| Off | 13.1, 12.4, 14.4 | 4.6, 4.5, 4.3 | 3.2, 2.4, 2.3 | 4.7, 4.3, 6.2 | 9.6, 9.2, 8.9 | | 0.3, 0.4, 0.4 |
| On | 15.0, 13.1, 16.3 | 4.1, 3.6, 4.4 | 3.3, 3.0, 2.5 | 5.4, 4.9, 4.7 | 8.8, 8.4, 8.2 | 1.1, 1.0, 1.0 | 0.5, 0.6, 0.6 |

The third scan of each is not comparable: a race of Snappy decoders that this build still ran beside tasks fell into it.

**On one core it gains nothing that we could measure.** It moves 0.8 s of CPU out of the tasks, at a cost of 1.0 s and 0.15 s more of garbage collection. The dedup stage
is up to 0.9 s shorter, and the scan longer by as much or more. In all, the runs took 27.3, 24.8 and 28.2 s without it and 29.8, 26.3 and 29.2 s with it.

## Wrong guesses

- **That the dedup stage is a dedup.** Of its 2.4 s of user time, the folded part is 0.4 to 0.5. The rest is the join with the customers, expressions, partial aggregates, and cutting
  and encoding the rows that go on, all of which need the winners and so the end marks.
- **That folds would fill idle time.** Blocks arrive evenly through the scan, when the core is busy, and by the idle tail little is left to fold.

It stays because a worker with several slots, or one that waits for its disk or its network, has idle time to fold in, and input that arrives over hours needs it.
Neither has been measured. On 200 workers the folds took 1.2 to 1.3 CPU s.

## Folding only in free slots

On 8 cores and 200 million events, folds beside the scan were suspected of the slowdown against 0.2.0. CPU seconds of four workers, in four later runs each:

| | In folds | In GC | In all |
|---|---|---|---|
| Beside long scans too (kept) | 1.8 to 2.1 | 1.9 to 2.3 | 31.5 to 32.4 |
| Only in free slots | 1.5 to 1.9 | 1.5 to 2.4 | 27.1 to 33.3 |
| Never | 0 | 1.4 to 1.9 | 29.2 to 30.8 |

Free slots come often enough that nearly as much is folded, so the difference is within the noise. On many machines only the scan is balanced by
stealing, which makes it the cheapest time to do any work.
