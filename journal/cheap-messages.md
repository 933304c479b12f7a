# Cheap messages

## The problem

On 64 one-core workers, each sending and receiving 135 MB, a worker spent 1.1 to 1.5 CPU s on its `network` thread, 0.45 to
0.65 on the core's thread and 0.1 on two more. The machines' tunnel took another 2.2 to 2.6 s. In one worker's profile
(2.0 s on those four threads) TLS's native code had 0.15 s and Jackson about 0.26 s. The rest was spread over system calls,
Netty and waking up: a message passed three threads at its sender and three at its receiver, and its ack three more.

## The roofline

Measured on a shared 32-core EPYC under a load of about 100, as is all below. Nothing here was timed on real machines.

| Step | Rate | For 135 MB each way |
|---|---|---|
| AES-GCM, both ways (`openssl speed`, 16 kB) | 2.9 GB/s | 0.09 s |
| Four copies: off the heap, into the kernel, and back (`perf bench mem memcpy`) | 2.4 GB/s | 0.22 s |
| CRC32C, judged from the profile | over 10 GB/s | 0.02 s |
| A message and its ack: four calls of 0.35 µs, two wake-ups of 4 µs (`perf bench`) | 10 µs | 0.1 s for 10,000 |

That is about 0.4 s against 2.0. So the cost lay in the messages, not in their bytes.

## What was changed

`ManyWorkers` ran real workers over TLS, each with one network thread, in a network namespace with an MTU of 60,000.
The variants of one table ran at the same time, ten runs each. CPU seconds are those of all workers; "warm" is the
median of the last four runs. Calls and switches are totals of all ten, start-up and leader included.

24 workers, 6,072 blocks of 10 kB a run (`ManyWorkers DIR flat 1 24 1 12 24 10000 10`):

| | First run | Warm | System calls | Context switches | Packets a run |
|---|---|---|---|---|---|
| Before | 5.9 | 2.95 | 1,479,000 | 470,000 | 22,700 |
| After | 4.9 | 1.8 | 669,000 | 228,000 | 22,600 |
| After, but with the four threads | 5.5 | 2.85 | 1,485,000 | 475,000 | 22,500 |
| After, but with Jackson | 6.0 | 2.05 | 662,000 | 222,000 | 22,500 |

6 workers, 330 blocks of 1 MB a run (`1 6 1 12 6 1000000 10`):

| | First run | Warm | System calls | Packets a run |
|---|---|---|---|---|
| Before | 4.5 | 1.6 | 420,000 | 10,900 |
| After | 3.0 | 1.25 | 241,000 | 9,100 |
| After, but 64 kB a call | 3.2 | 1.1 | 328,000 | 13,500 |

The change is 1fd6ff5, "Pass a worker's messages on one thread, packed and copied once".

- **One thread.** The core never blocks, so it runs on a thread of the network. Blocks that fit in memory are stored and sent
  there. Others go by the old threads, and while any waits there, later ones follow it, which keeps the order. This is most of the gain.
- **Packing.** Messages are written by position, by a codec derived from their records. Nodes compare a hash of those
  records when they connect, and refuse another release by name. Stored formats and the rare messages stay with Jackson.

  | Written and read, compiled | Smile | Packed |
  |---|---|---|
  | An ack | 71 B, 1.4 µs | 32 B, 0.25 µs |
  | A finished task | 309 B, 5.1 µs | 100 B, 1.2 µs |
  | The same with 256 sampled hashes | 3,158 B, 18 µs | 2,831 B, 15 µs |

- **One copy on the way in.** `FrameReader` fills a page's final array from the decrypted bytes. It was not measured apart.
- **256 kB a call.** Netty stops encrypting at its high-water mark of 64 kB. A higher one saved no CPU that could be told
  from noise, but a third of the packets and a quarter of the calls, which a tunnel charges for.
- **Warming.** An idle worker sends 20,000 made-up messages to itself on the loopback address. Three JVMs of two workers
  (`3 2 1 30 24 8000 3`, once each) took 11.0, 6.3 and 4.7 CPU s without it, and 8.1, 4.2 and 4.1 with it: about 1 s a JVM off the first run.

A wrong guess: reads first began at 32 kB, to hold a whole TLS record. With a heap of 400 MB Netty did not pool such a buffer, and
allocating it took 4% of the thread. They begin at 16 kB now.

## What remains

Large blocks cost 3.8 ns a byte for both ends, against a roofline of 2.4. Small ones still cost 300 µs each against 35, if
all of the process is charged to them: ticks, heartbeats, tasks and the compiler too. In a profile the network's thread spent 15% in
`write`, 13% in `epoll_wait`, 5% in TLS's native code and 31% in the core, packing included. Only fewer messages would take much more off.

## Priced and not built

These are counts on real data and arithmetic, not trials. A byte is taken at 24 ns: the tunnel's and the network
thread's whole time over the 135 MB, which overrates it. A worker's first exchange has 3 million rows.

**Lazy acks.** A small message takes about three packets: itself, its ack, and TCP's ack of that. Holding acks back makes
TCP acknowledge the message alone, so merging k of them costs 2 + 2/k packets. That gains only from k = 3, while among hundreds of workers a pair exchanges
about one message for each wait. The outbox would also have to tell a lazy link from a dead one.

**Smaller pages.** On one file of the 50-million night, in pages of 105 rows:

| | Bytes saved a row, of 33 | A worker's gain at most |
|---|---|---|
| `received_at` as its distance from `event_time` | 0.9 | 0.06 s |
| The few large values of a column apart (`leg`, `revision`, `customer_id`, `carrier_id`) | 0.8 | 0.06 s |
| No heads for columns of numbers at all | 0.9 | 0.06 s |

Each is under 0.5% of a run before its own cost in the writer, and is one more form for the reader. The page format stays.

**A tie-breaker's prefix.** Of 2,500,050 billable events, 49,250 (2.0%) tie for first place before `event_id`. In 24,448 of those 24,495
groups the rows differ in a column that is read later, so the ties are real.

| Bytes of `event_id` sent, of 8 | Rows still tied | In a night of 600 million | A worker's gain at most |
|---|---|---|---|
| 0 | 49,250 | 12 million | 0.7 s |
| 1 | 226 | 54,000 | 0.6 s |
| 2 | 0 | about 200 | 0.5 s |
| 4 | 0 | some in one night of 700 | 0.35 s |

The gains include the 43 ns a row of packing the ids ([pages](pages.md)). The scan must read the column in any case.
Up to two bytes, every night needs a second exchange to fetch the rest: one more wait for all workers, where the plan has none to spare, and
producers would have to keep the ids. With four bytes a run could count on having no tie, and start again with whole ids if it
met one. That gains 2% at most, and only for ids whose first bytes are random: ids with a common start, or a row that came
twice, would make every night run twice. Verdict: no. [A trial](scan-task.md#a-tie-breakers-prefix-tried) later found much the same bounds.
