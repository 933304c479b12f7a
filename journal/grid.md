# A two-hop grid for the exchange

## The problem

A flat exchange has two connections for each pair of workers, and a message and an ack for each pair and edge. On real
machines the middle stages of the settlement job took 8.2 s on 318 workers against 2.8 s on 16, mostly waiting
([scale](scale.md)), and every packet costs time on the worker's only core. At 2,000 processes each would have 4,000 TLS
connections.

## What was built

Workers stand in about √N rows. A block goes along its producer's row to the worker in its reader's column, and from there
to the reader. Rows are made of whole machines, so with 50 workers a machine the first hop is local, and a block still
crosses the network once.

The relay is an ordinary receiver. It stores and acknowledges the block, and sends it on through its own `Outbox`. That
promises nothing, and need not: a push was always only a prefetch, the producer keeps what it has entrusted to a relay, and
a reader pulls what it lacks.

| Case | What happens |
|---|---|
| A relay is lost before the readers begin | Its producers send again by the other corner, or directly |
| It is lost later, or swallows blocks | Readers pull: once through the grid, then directly. Only a direct pull can blame anybody |
| A wide broadcast | One tree over the producer's column, then one over each row, so it enters each machine once |
| A steal, a durable copy, a choice | Direct. The connection closes after 30 to 40 idle seconds |

A relay that passed on each message at once would send as many as a flat exchange. It holds blocks for up to 3 s while it
has a task of their stage itself, since nobody can be waiting then. Once it is given one of their readers it holds nothing.
In between it spends one message in 10 ms.

| `-Dreckon.exchange` | By relay | Default for |
|---|---|---|
| `flat` | nothing | up to 128 workers |
| `mixed` | pushes of under 16 kB a home, and wide broadcasts | up to 768, if most have a machine of their own |
| `grid` | all pushes, and pulls from producers | the rest |

The 16 kB is where 150 µs for a message equals a second crossing at 10 ns a byte, which are the simulator's fitted costs.
The limits of 128 and 768 are judgements: no measurement locates them.

## Measured

All on 12 cores of a machine that other work shared, over loopback with an MTU of 60,000, so there was no tunnel to pay
for. `ManyWorkers` (in the tests of `node`) runs real workers over real TLS, several to a JVM, with tasks that only sleep
and hash. Every run's result was right.

300 workers in 12 JVMs, five all-to-all edges of 300 × 300 blocks of 500 bytes, five runs each, at `6c57be3`
(`ManyWorkers DIR flat 12 25 1 6 300 500 5`):

| | Flat | Mixed | Grid |
|---|---|---|---|
| Sockets | 180,901 | 180,901 | 21,631 |
| CPU seconds from joining until connected | 486 | 494 | 139 |
| Resident memory then, MB | 6,181 | 6,189 | 3,991 |
| First run, seconds | 11.7 | 10.5 | 9.3 |
| Later runs, seconds | 7.2 to 8.7 | 5.6 to 6.7 | 3.9 to 6.2 |
| Their CPU seconds | 85 to 103 | 65 to 78 | 45 to 73 |
| Their packets, thousands | 1,816 to 1,829 | 427 to 585 | 325 to 402 |

So the grid sends a fifth of the packets, and saves about 40% of the CPU where packets are cheap. These blocks are tiny, which
favours it; large ones were compared only in the simulator. A socket costs about 14 kB, and a handshake 4 ms at its two ends
together.

| Larger | Result |
|---|---|
| 1,001 workers, 6 a machine, grid, two edges of a million blocks | Right twice, in 27.6 and 22.1 s, with 130 sockets a worker and 2 extra attempts |
| 2,000 workers, 50 a machine, grid | Connected with 183 sockets a worker, but neither of two runs ended; see below |
| The settlement job, 20 million events, 64 processes of 400 MB, grid | Four runs equal to the reference, one with a worker destroyed |
| 5,000 simulated nights of random faults each, mixed and grid | No promise broken |

Simulated, one night each of the 30 billion events at `3390e17`. The model charges processor time for messages, blocks and bytes,
but not for handshakes. Nights differ by about as much as these do.

| One-core machines | Flat | Mixed | Grid |
|---|---|---|---|
| 500 | 47.5 s | 45.2 s | 46.1 s |
| 1,000 | not run | 35.9 s | 35.1 s |

### On real machines

200 one-core workers and 12 billion events at `609a1e8`, all audited right. Only the coordinators were restarted between the columns.

| | Flat | Mixed | Grid |
|---|---|---|---|
| Seconds, on workers that had run before | 28.7, 27.8, 28.1 | 27.4 | 29.8, 29.5, 27.9 |
| The scan | 10.0 to 10.7 | 10.8 | 11.0 to 11.5 |
| Routing the lines | 1.6 to 2.1 | 1.8 | 2.2 to 2.5 |

So at this size the grid costs about a second, since large blocks cross the tunnel twice, and the mixed exchange is level with the flat one. We had expected
a gain. Larger clusters ran only their default: mixed at 500, and the grid at 965, 1,200 and 2,104 workers.

## Options that lost

- **Opaque frames under end-to-end acks.** Reasoned, not built. It keeps a message and an ack for each pair, and saves only
  packets. Acks rely on order, so a link could change its route only when empty. And a relay that cannot read a frame cannot
  know whether anybody waits for it, which is what lets it hold blocks for seconds without delaying a stage.
- **Pieces as ordinary records** (until `e4a5ed9`). Decoding and encoding took a fifth of all CPU in the grid. Packed by hand,
  and with the next change, two workers on one core exchanged 160,000 blocks of 2 kB for 5.4 to 5.8 CPU seconds in a first
  run, against 6.6 to 7.7. By the eighth run both took 1.2 to 1.7, or about 9 µs a block: the gain is in compilation.
- **Two small messages under way on a link** (until `e4a5ed9`). Now only a full one is followed before its ack. That took 10% off
  the messages of 300 workers. A worker still sent 59 for each edge where 33 would do, and 157 for 62 among 1,001: once the readers
  have begun, a late producer's blocks go on at once.
- **Acks on the receiver's own connection** (until `c666aa9`). On the sender's, an ack also serves as the receipt that shows the
  connection to be alive, and a worker that only receives needs no connection back. Not measured apart.

## What failed

**Connecting ahead fed on itself.** The leader tells idle workers their neighbours, and they keep those links warm. At first
they all shook hands at once, on the thread that also carries heartbeats. Among 2,000 workers on 12 cores, workers went silent,
each loss or return made a new grid, and each grid a new burst: nine rounds, 1.3 million connections where 180,000 were needed,
and in the end no file descriptors. Now a worker shakes two hands at a time, the grid does not depend on the order of joining,
and only a new worker causes introductions. The 1,001 workers were introduced once.

**2,000 workers on 12 cores still did not finish.** After that change they connected calmly, in 1,155 CPU seconds. But the run
opened further connections, until JVMs that 80 workers shared had used their 20,000 file descriptors, and one ran out of heap.
Which connections those were was not recorded; pulls that give up on their relay are the likely ones, and nothing bounds how many
a worker makes. It also showed that a link for which no descriptor could be had was never tried again, which is mended.

**Fixed time-outs feed an overload.** Probes and repeated fetches came after 400 ms. They now wait half of the leader's limit on
silence, which grows under load, plus 1 ms for each worker.

## Not done

- Each block is still an object at its producer, its relay and its reader, even an empty one.
- A stream edge's blocks are kept by their producer when they go by relay, so there `stream` saves nothing over `keep`.
- A relay's store spills rather than refusing, and only its disk limit and 30 s of a reader's silence bound it.
- Direct pulls after a silent relay are bounded only at 128 at once for each input of a task. Among 400 simulated workers with 41 peers each, a destroyed machine made one pull directly from at most
  86, and the mean was 3 or less, also with eight workers to a core and stalls. Only broken links raised the mean, to 14. A lower bound would slow
  just that case.
- The code that sends and receives is compiled during the first run; only the handshakes come before it.
