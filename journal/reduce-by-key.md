# Reduce by key

## The problem

On the hard night `event_type` is not in the key of the dedup, so the filter that keeps 5% of the events may not pass it: a
failing row may replace a passing one. Sending all 200 million rows is about twenty times the main job's exchange. But a key
without any passing row yields nothing, whichever row wins.

## Three ways, all built

| Way | Scans | What is sent |
|---|---|---|
| Sieve of the passing keys | 5 columns, then all 17 behind the sieve | passing keys; the sieve to every worker; rows of those keys |
| Sieve of the contested keys | passing rows; keys of failing rows; all 17 behind the sieve | every key; a sieve of a twentieth the size; rows of passing keys |
| Stubs | passing rows; key, order and tested columns of failing rows | every row, most of them narrow |

200 million events, 8 threads of one process on a busy machine, two warm runs each. The three outputs are equal.

| | CPU seconds | Wall seconds | Rows received |
|---|---|---|---|
| Main job | 37.9, 33.6 | 5.2, 5.2 | 38 million |
| Sieve of the passing keys | 55.6, 51.5 | 9.6, 7.9 | 49 million |
| Sieve of the contested keys | 78.4, 83.4 | 11.5, 12.0 | 67 million |
| Stubs (commit bade376, removed in 68ca5e2) | 276.9, 296.8 | 40.7, 52.0 | 234 million |

On a cluster of 4 workers with 2 slots (`reckon bench`, the third run, checked against the reference) the hard night took 75.3
CPU seconds and the main job 53.6. The machine was too busy for their wall times, 15.9 and 13.6 s, to mean much.

## Why the first is so simple

Our first design read the passing rows whole, and then only the rivals' key, order and tie columns. That needs the ties to begin
with the columns that the filter reads: a passing and a failing row differ in one of those, so no later tie decides between them.
Stubs needed the same, and it makes the winner of a tie depend on which columns some filter happens to mention.

Turning the scans around avoids it. The narrow scan comes first and only builds the sieve. The second is the ordinary scan with
the sieve as its filter, so every row of a kept key has all of its columns, ties stay as they are, and a window works as a dedup
does. The narrow scan took 6.6 to 8.6 task seconds, against 24 for the main job's only scan.

## Why the second stays

A sieve goes to every worker, so more workers do not make it cheaper. At 30 billion events it would hold 1.4 billion keys in
1.8 GB, on workers with 4 GB. Only keys with both a passing and a failing row need the sieve, and finding them sends 12 bytes a
row before packing. The planner prices both in seconds against doing nothing, and refuses a sieve above 15% of a worker's memory.
For 500 workers it chooses the contested keys. That choice rests on estimates: this way has been run only at 200 million events.
On real workers it was slow, and [a smaller sieve of the passing keys](small-sieves.md) took its place on this night.

## Joins

The same sieve drops rows that a selective join would drop after an exchange, when the estimated saving is 1.5 times its cost.
TPC-H at scale factor 10 as one pipeline, one warm run each: 86.1 CPU seconds with it and 98.9 without. That is within one
process, where nothing crosses a wire.
