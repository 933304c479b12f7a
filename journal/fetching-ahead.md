# A slot's next task fetches while it computes

## The problem

In [the full night's close](where-the-time-goes.md), 46% of the scan's slots waited for stored rows and 18% for late files. A task asked for its index, then for 16 MB of stored rows
at a time, and for its late files only after those. It asked for nothing before it had its slot.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Two tasks a slot, each with half of the memory | Plans are sized by a slot's memory. Sixteen busy threads would also starve the network's threads on a slow machine. |
| A task gives up its processor at any wait | It keeps its memory and its DuckDB meanwhile, so either is doubled or halved. |
| A separate reader that works out what the next task will need | It would repeat how a task finds its columns, filters and stored rows. Filters come from joins and sieves too. |
| **The task itself begins early, and stops where it would compute** | Kept |

An early task runs the usual code on a spare thread. It waits for its turn at the first use of a slot's database or folder, of its memory budget or of the exchange, and before its scan's first batch.
So it holds only bytes that have arrived. A join whose table is already shared lets it pass, and one that must be built stops it, which loses only the head start.
The worker's core counts it as waiting, so cancelling, moving and recovery did not change. A failure before its turn is reported at its turn.
One exception remains: opening a text file reads its first records, so an early task may inflate gzip files, within the room that the process has for that.

The leader gives a worker up to twice its slots, with two limits. The last half wave is kept back, since a task that is moved is fetched twice.
And nothing is sent ahead while another run wants the worker, which takes waiting tasks by their stages' ranks and would starve that run.

A task now also asks for up to 64 MB of stored rows at once, and opens its late files beside them.

## On the slow store

80 million events of seed 51877, with a filter that passes 16% so that 404 MB are stored. One new worker of two slots closed the night, from a store with 100 ms a request and 20 MB/s a connection.
The machine's load was 64 to 79 on 32 cores. The builds ran in turn, and all tables were equal. The three changes were not timed apart.

| Seconds | Scan | Its slots' time | The whole close | MB fetched from the scan on |
|---|---|---|---|---|
| Before, `5b431142` | 6.4, 6.1, 8.1 | 12.5, 11.9, 15.6 | 15.6, 14.3, 22.8 | 463, 463, 463 |
| After, `3a03da8f` | 3.6, 5.3, 5.3 | 6.7, 9.9, 10.1 | 11.6, 18.4, 19.9 | 437, 443, 421 |

The scan is shorter in each pair. The whole close is within that machine's noise, and was longer in one pair.

## On real machines it was slower at first

Four workers of 8 cores and 28 GB closed 7.5 billion events in 47.4 s with `5b431142`, and in 58.4 s with `d2ba4dec`. In that first pair, the hosts took more time from the second.
The scan took 24 s in place of 16, and its blocks needed 7.5 s more to arrive. The dedup took 10 s in place of 15.
Later closes took 43.8 and 48.5 s against 45.3, with scans of 20 and 18 s against 15.

**We had taken the cores for idle, and a third to a half of their time was the kernel's.** Thread dumps show the heap in use:

| GB in use on one worker, by seconds from its start | 8 | 12 | 16 | 20 | 31 |
|---|---|---|---|---|---|
| Before | 2.1 | 4.2 | 5.7 | 7.3 | 18.1 |
| Fetching ahead | 2.9 | 5.4 | 9.0 | 16.4 | 9.2 |

Rows that wait for seconds outlive the young generation. The pauses that promote them touch new memory, at [2.3 to 2.9 s a gigabyte](large-workers.md) on such machines. G1 then shrinks the young generation for its
pause goal, to a sixth of what it may have, and promotes still more. The earlier build touches as much, but in its dedup. This is read from dumps and counters; no log of the pauses was kept.

Two changes followed, in `597361f3`:

- **Stored rows wait in the pooled buffers in which they arrive,** and are copied once, when they are read. Before, they waited in new arrays, after two copies.
- **A heap of 8 GB or more is touched from the worker's start,** by threads of the lowest priority. Cores are idle for 45 to 72% of admission. The JVM's own option would hold the start up for that time.
  `MADV_POPULATE_WRITE` was not tried: it holds the lock that every new thread's stack needs.

With both, [closes on the same machines](quarter-night.md) took 36 to 47 s against 49 and 63. Neither was timed alone.

## A wrong turn

To get a large night from a small one, we linked each file four times. Reckon takes those for copies, and comparing them outlasted admission's patience again and again, which `41809c39` mends.
