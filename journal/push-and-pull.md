# Push to homes, pull what is missing

The roster now [grows, and homes follow it](growing-roster.md), which replaces the stand-ins.

## The problem

A one-core machine moves about 75 MB/s each way (carried over from the earlier library measurements), so a worker's
150 MB of the first exchange takes 2 s if it moves after the scan, and nothing if it moves during it. But pushing needs
the consumer's place before the consumer exists, and any steal, copy or loss makes that place wrong.

## What was built

Each partition has a home that is a function of the roster and of the workers to avoid, so producers and the leader
agree without asking. Push is only a prefetch: a consumer that lacks a block asks the leader who holds it, and pulls.
A pull just adds the block to the same queue that a push would, so there is one path to get right. A thief asks the home
first, which is one request in place of one to every producer.

The leader therefore records one or two holders for each task and nothing for each block. It does not know which blocks
a streaming producer has forgotten. It finds out when a consumer reports one absent, and runs the producer again.

## Against pulling alone

Commit 1601b09 only pulls. Both ran an outline of the settlement job in the simulator (`Experiments exchange N`), one
night each.

| Workers | Seconds, push | Seconds, pull | Leader's MB out, push | Pull | "Where?" to the leader, push | Pull |
|---|---|---|---|---|---|---|
| 8 | 26.6 | 27.6 | 0.2 | 0.3 | 2 | 66 |
| 100 | 28.0 | 32.0 | 2.8 | 6.4 | 28 | 756 |
| 500 | 32.9 | 35.3 | 16.3 | 98.3 | 247 | 3,984 |

Push wins by 4% to 14%. The larger gain is at the leader: with pulls every consumer needs every producer's place, so its
bytes grow with their product. Pulling does merge better, since one answer carries all of a holder's tasks: 1.1 million
block messages at 500 workers against 3.0 million. With its fetches and their answers it sends 5.7 million messages in
all, against 6.0 million, so that is no reason to switch.

## Smaller choices

- **No resending on a time-out.** A gather from 500 workers can queue for seconds, and resending would feed that. A
  quiet link gets an empty message, and since messages keep their order, its ack shows what was lost.
- **One lane between workers.** Fetches wait behind at most two messages of 1 MB, but a second lane would double the TLS
  handshakes, of which there are already two for each pair of workers. Reasoned, not measured.
- **A whole spill file is given up when one page of it is damaged.** At first each page was found by itself, at the cost
  of an attempt or a probe. A test that overwrote one worker's files took 16 s, against under 1 s for the same run calm.

## Beyond a flat exchange

At 4,000 workers and 40,000 tasks a flat exchange is 160 million messages. Large clusters push through
[a grid](grid.md), which rests on pushes being only a prefetch.
