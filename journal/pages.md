# Pages and routing

## The problem

A one-core cloud machine moved about 75 MB/s each way in an all-to-all (carried over from the earlier library
measurements). So a byte on the wire costs about 13 ns, and an encoding pays if it saves a byte in less. The settlement
job's first exchange carries 17 columns, 138 bytes a row in memory: 1,800 ns a row if sent as they are. At 4,000
partitions a page holds about 80 rows, so the fixed cost of a page matters as much as the cost of a row.

## How it was measured

`ColumnsBenchmark` in the tests of the `columns` module, on 998,797 billable events of the 200-million night:

    COPY (FROM 'events/*.parquet'
          WHERE event_type IN ('DELIVERED', 'SURCHARGE', 'DAMAGE_CLAIM') AND hash(shipment_id) % 10 = 0) TO 'e.parquet'

One pinned core of a shared 32-core EPYC, JDK 25, the parallel collector, a 3 GB heap on huge pages, a routing budget of
64 MB. Times are nanoseconds a row, the best of nine. Bytes are exact. Times moved by 20% between runs of the same
code, so differences below that decided nothing. Routing includes hashing the keys, the digest (25 ns) and encoding.

## What a page is

Each column of numbers is a base, a common divisor and as many bits as its range needs, with NULLs left out. Strings are
a dictionary of the words that the page uses (found on the way if they came plain and repeat), or lengths and bytes.

| Column | Bytes a row, in pages of 4,096 | Why |
|---|---|---|
| `event_id` | 8.2 | 16 hexadecimal digits, two to a byte |
| `shipment_id`, `customer_id` | 5.0, 3.4 | their range |
| `received_at`, `event_time`, `promised_by` | 3.5, 2.2, 0.9 | the divisor finds milliseconds, seconds and hours |
| `amount` | 0.4 | mostly NULL |
| `event_type`, `service`, `status` | 0.3, 0.3, 0.1 | dictionaries |
| the seven other numbers | 5.9 | their range |

| Partitions | Rows a page | Bytes a row | Route | Decode and join into batches |
|---|---|---|---|---|
| 32 | 3,121 | 30.6 | 127 | 46 |
| 500 | 665 | 30.9 | 144 | 58 |
| 4,000 | 83 | 32.7 | 184 | 77 |

## LZ4 on top: no

| Rows a page | Bytes saved a row | Worth, at 13 ns | Compressing alone (native) |
|---|---|---|---|
| 3,121 | 1.2 | 16 | 15 |
| 665 | 0.6 | 8 | 21 |
| 83 | 0.1 | 1 | 30 |

Packed numbers and random ids leave it nothing to find. It breaks even on large pages before the cost of decompressing,
and loses on small ones. Long free text is where it would win; that was not measured, and such columns travel as they are.

## Strings of few letters: yes

In the first version (543094d) `event_id` was 16.2 of 38.6 bytes, and LZ4 could not shorten it: it has no entropy coder.
Now the strings of a page that use at most 16 different bytes are packed two to one. That saves 8.0 bytes a row, worth
104 ns on the wire. Side by side with the packing switched off, it cost 30 ns to write and 13 ns to read. So it wins
between machines and loses a little on one, where a byte is cheap. The full night runs on many, so it stays. Other text
shows a 17th letter within a few dozen bytes and pays nothing more. UUIDs as text have 17 letters and miss it.

## Runs: yes

A task's rows keep their order within a page, so a file's constant, such as `depot_id`, is a few runs. So is a column that nearly always has its usual value, such as `revision`.
Numbers whose runs average 24 values or more are written as values and lengths; other columns show within their first 24 that they are not. In pages of 670 rows the
first exchange fell from 30.53 to 29.57 bytes a row, and in pages of 270 from 30.85 to 30.02. Side by side, the scan task took 2.01 s with and without.

## Routing: no builder for each partition

Builders for 4,000 partitions and 17 columns would be 68,000 growing arrays. The router instead keeps the batches as
they came until its budget is full, orders them with one counting sort, and encodes ranges.

| | 32 | 500 | 4,000 partitions |
|---|---|---|---|
| Join the batches, gather each column into a new array (543094d) | 179 | 205 | 229 |
| Scatter each column into one reused array and encode it at once (479266a) | 127 | 144 | 184 |

The second row also pays for packing the ids, and has a packing loop that stores a word when it is full instead of after
every value. A profile of the first had the gather and the join at the top of routing: both wrote fresh arrays of
several megabytes, which are never in the cache.

Pages are cut by the average row and cut again if they come out too large. The first version of that would have cut a
page whose rows share one 2 MB word down to single rows, each with its own copy. A cut must now keep the total small.

## What is still dear

The first million rows of a fresh JVM took 700 to 1,000 ns each to route, against 130 to 150 once compiled: on one core the
compiler takes its time from the task. Less loop unrolling (`-XX:LoopMaxUnroll=2 -XX:-UseSuperWord`) did not help the first
run (1,145 against 984) and slowed the later ones (238 against 152).
