# A dedup on 15,000 short pages

## The problem

On 468 real one-core workers with 30 billion events, the dedup's stage took 1,370 to 1,490 task seconds, where 0.8.0 took 1,013. Each of its 936 tasks reads about 15,400 pages of 100 rows.
Seven workers' profiles had 12% of all samples in reading pages, and 5% in `Field.readChosen` alone.

A dedup holds its pages as they came, and the stage's eleven steps read columns from them again and again, long after they have left the cache. [Planes](planes.md) made that worse in two ways.
A reader passes over up to eight bytes a row, however narrow its column. And **the prefetch loaded only a field's description**, which stands where the column used to, and not its plane.

## How it was measured

A throwaway program routed a night of 200 million events into 1,500 partitions, and gave one task 240 of them: 15,360 pages of 104 rows. It folded them in steps of 160 pages, wrote over 200 MB to empty the caches,
and ran the task. The builds took turns, task by task, on otherwise idle cores of a loaded Emerald Rapids, under AVX2 and with a worker's compiler thresholds.
There were 40,000 customers and not 6 million, and the task's output had 64 partitions. All variants of today's code gave the same digests.

CPU milliseconds, as the median and range of nine tasks after three others. The collector's are a mean.

| | Fold | Task | Collector | In all | A process's first fold and task |
|---|---|---|---|---|---|
| 0.8.0 | 80 | 543 (512 to 647) | 18 | 641 | 1,569 |
| Before | 42 | 694 (664 to 745) | 9 | 745 | 1,776 |
| No planes | 39 | 575 (544 to 632) | 9 | 623 | 1,383 |
| The prefetch loads the plane | 40 | 621 (574 to 734) | 8 | 669 | 1,487 |
| The dedup copies numbers and codes together | 147 | 444 (432 to 469) | 27 | 618 | 1,280 |
| **Both, which is kept** | 146 | 442 (396 to 474) | 27 | 615 | 1,329 |
| Pages of 350 rows, before | 30 | 542 (488 to 603) | 9 | 581 | 1,207 |
| The same with both | 118 | 425 (406 to 496) | 20 | 563 | 1,228 |

So the task took 1.28 of 0.8.0's time here, against 1.35 to 1.47 on the real machines. A second round gave 621, 736 and 591 in all for 0.8.0, before and kept, and 638 for the copying without planes.

## The rule

Where pages have fewer than 512 rows on average, a dedup unpacks each column of numbers or codes once, as it takes a batch, into one array of as few bytes a row as it needs (`Narrowed`). Plain strings stay in their pages.

**The task takes 0.64 of its time before, but with the fold and the collector only 0.83, which is 0.96 of 0.8.0's.** The part that moved into the fold runs during the scan, where stealing evens it out.
Planes stay, since their reader now loses nothing, and their writer's gain was measured before. The prefetch adds nothing to the copying here. It is kept for the other readers of planes.

The copies take heap beside the exchange's blocks. The dedup's budget already counted its rows as if they were unpacked.
**None of this has run on real machines.** Nor was a dedup timed whose rows are read only once, for which the copy may be a loss of up to its 80 ns a row of 17 columns.

## A second reading

It found no fault. A column of plain strings keeps its pages beside the copies, and both the dedup and the held rows count both. 1,100 random dedups of routed short pages, with NULLs and every type, chose as DuckDB does.
For whole runs, a throwaway build cut every page short. These had the reference's tables:

| Night | Workers of one slot | Rows a page | One worker's heap after full collections, at most |
|---|---|---|---|
| 200 million events | One of 2 GB | 150 | 495 of 1,289 MB, and 476 without the copies |
| The same | Four of 800 MB | 25 | 207 of 418 MB |
| 40 million, with an eighth of the operators' budget, so that the dedup's stage spilled 135 MB | Two of 800 MB | 100 | 110 of 418 MB |
| 40 million, hard and naive | Two of 320 MB | As routed to 176 partitions | 64 of 83 MB |

With pages cut to 60 rows, the last one's scan ran out of memory, with the copies or without. Each worker would have made over 330,000 pages. We did not find what filled its heap, and suspect a cost for each page that nothing counts.

## What lost

Encoding each batch again as one ordinary page (`da534588`), on loaded cores: fold and task went from 52 + 851 to 295 + 645, or to 239 + 621 if strings were left alone.
Packing bits, searching for runs and writing flags cost about what the task gained. We had guessed 60 ms for it.

## The fold's and the network's threads

Shares of all samples of those seven workers. **The savings are estimates, and none is built.**

| The fold's thread, 6.4% | Share | What could be saved |
|---|---|---|
| Sorting and gathering a window's rows after its last block | 2.5 | Nothing by moving it: the task would do the same. |
| The customers' table | 1.6 | About 1. Keys span 100 million places, so each row of the 95 sorted blocks probably misses the cache. Ordering the rows by their places' high bits would fill it a piece at a time. |
| Opening pages, mostly merging their dictionaries | 0.7 | Up to 0.3, by knowing a dictionary again from its bytes |
| A dedup's hashes, and aggregates | 0.9 | |
| `Fold.of`, which walks the stage again for every step | 0.4 | All, by keeping it with the run |

| The network's thread, 18.5% | Share |
|---|---|
| The worker's state machine: inboxes, outboxes, acknowledgements, ticks and releases, with 0.9 for encoding frames | 6.0 |
| Sending through TLS, with 1.2 in the system's writes | 4.8 |
| Receiving through TLS, with 2.0 for decoding frames and keeping blocks | 3.6 |
| The system's reads and waits | 0.7 |
| The rest, in parts of 0.3 or less | 3.4 |

No loop stands out, so its costs seem to go with messages and blocks more than with bytes. **5.4 of the 18.5 points are in code that is not optimised.** A method that runs once a message is slow to reach
[the thresholds](what-to-compile.md) that suit loops over rows. Optimising those during the idle warm-up might save 2 to 3 points. Acknowledgements that ride on blocks would save the replies' 0.6, and their share of TLS.
