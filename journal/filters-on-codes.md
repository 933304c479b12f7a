# Filters on codes, sorted keys, and how near Snappy is to its limit

## The problem

The scan was half of the main job, and 57 of the 82 task seconds of TPC-H. The estimated limit for the main job's reading, Snappy and decoding was 6 CPU s, against 13 to 17.
**Dense scans became a fifth to two fifths cheaper. The main job's did not change with AVX-512, and gained about a tenth [without](#without-avx-512).** The limit is missed, and the measurements below say why.

Throwaway programs ran `Scanner` over 10 million rows, and the decoders over single pages, with a worker's JVM options. Old and new shared one core of a loaded Xeon (model 207, 2.4 GHz),
where the same code's time varied by half from minute to minute, so only figures of one row can be compared. Digests of the rows were equal. Only the section on AVX2 has figures from AMD.

## What changed

- **Any filter of one column is tested on codes,** at any place in the chain and for up to 16,384 words. It was only the first filter, up to 64 words, and by a second reader of the same pages.
  Neighbouring tests of one column, such as the ends of a range, share one table. The filters' order stays, since it decides which bad values are met.
- **Columns that are only tested lie in lent arrays,** and are dropped after their last filter. Packed runs are joined when a page is loaded, and plain values without gaps are copied in bulk.
- **Sorted numbers have loops of their own in Snappy.** They copy from the value just before, which two overlapping stores had written, so each waited for the cache.

| Median ns a row, without hashing unread bytes | Before | After | Mostly by |
|---|---|---|---|
| The scan of query 1 | 63.5 | 50.5 | Codes, and no narrowing of the date |
| Query 6 | 32.4 | 18.9 | Codes |
| Query 12 | 34.6 | 27.2 | Lent arrays, sorted keys |
| Query 21 | 57.1 | 41.7 | The same |
| Query 13 | 128 | 102 | Text is found and copied in one loop, into an array that need not grow |
| The main job; as pyarrow writes it | 77.9; 71.5 | 78.0; 72.0 | |

That table has the first form of the sorted loop, whose 146 instructions a step were a third spills. With tables, and the run of equal tags in a method of its own, a page of `l_orderkey` takes 805 µs, against 1,147
in that form and 1,905 before. One of `o_orderkey` takes 580, 672 and 1,739. One look at a page's first tags is not enough to choose the loop: random numbers start like sorted ones, and then took three times as long.

## The main job's scan and its limit

| Part | Share | Its limit, measured in C on that core |
|---|---|---|
| Snappy: finding 16, planning 9, moving 20, the rest 7 | 52% | The same steps without any check or misfit took 410 µs for a page of `event_time`, where Java's best was 505 |
| Reading from the page cache, a tenth of it only to hash | 22% | `pread` takes 0.14 to 0.18 s a GB, so 1.6 to 2 s of the night |
| Finding the texts' ends | 4% | |
| The filter | 4% | |
| CRC, opening files, the other 16 columns' values | 18% | No part is above 3% |

The night has 1.9 billion tags. At the C loop's 1.7 ns a tag, Snappy and the copy alone take 5 CPU s on an idle core of this kind, before any value is read. Java needs about 15 operations a tag.

## Without AVX-512

On 132 real workers, all Zen 3, the scan took as long as that of 0.8.0, and Snappy was 68% of it: finding 25, planning 18, moving 20. There the lists take 36 instructions a tag.
Steps of a literal and a copy were written again for few instructions: one table, a counted loop, and moves by vectors. They take 53 a step, which is 1.8 to 2 tags.

| Median µs a page | `event_id` | `event_time` | `shipment_id` | `o_comment` |
|---|---|---|---|---|
| A Zen 3, alone: lists; steps | 1,694; 1,912 | 729; 660 | 724; 605 | 3,347; 6,465 |
| With all 32 of its cores busy | 2,371; 2,150 | 1,051; 839 | 738; 608 | 4,775; 7,786 |
| The Xeon, held to AVX2 | 3,653; 2,903 | 1,540; 1,101 | 1,620; 1,043 | |

Neither way wins everywhere, and the load turns the result for `event_id`. So no rule and no race of an idle worker can choose. `SnappyChoice` times both on 24 KiB of a real page, once in 8 MB, for numbers and for text.
The clock decides only the speed, since both give the same bytes. With scalar steps for numbers, the whole scan on the Xeon with AVX2 went from 104 to 95 ns a row, and vectors took 5% more off those pages.
**It has not been timed on real workers.** One blended store a step, for numbers, was 5 to 70% slower than two.

## What failed

| Idea | Result |
|---|---|
| A literal and its copy as one pair, with one blended store (db56b33f) | Level on numbers, 12% slower on `event_id` and 39% on comments. Finding pairs costs what planning them saves: 14 operations a tag for 15. Sorted keys gained, which led to their loop |
| Moves of 8 bytes for numbers | 5 to 25% slower, by their misfits |
| Stretches of 2 KiB; finding in two loops; unrolled moves | Level |
| Making one stretch's moves while the next one's tags are found | 10 to 15% of Snappy in C. Not built in Java, whose loops already spill |
| `mmap` | 0.11 to 0.16 s a GB in C, against 0.18 to 0.22 for `pread` and the copy to the heap. Not built: it would save 5% of a cached scan, and a hung disk would stop the whole JVM at its next safepoint |

**The wrong guess** was that the moves wait for memory. A page without near copies is no faster than one with many, and the time follows the count of operations.

## The unread bytes

They are 2% of the main job's scan, and 14% of TPC-H's. We found no lower price for [the exact promise](scan-in-pieces.md#the-unread-bytes). Remembering a file's hash by its stamp would spare
later runs over the same files, but nothing of a night that is new, so it would mostly flatter a benchmark.

## The hard night's scans

On 60 million events, with a made-up filter of 112 MB in 1,000 slices, 4 bits a key, leg 0 spared and four other legs, as [planned for 500 workers](small-sieves.md#figures). It passed 8.9% of the rows, where the main job keeps 4.5%.

| CPU s | The main job's scan | The scan of the keys | Loading the filter | The scan behind it |
|---|---|---|---|---|
| | 4.7 | 0.9 | 0.06 | 5.9, of which 0.35 hash and probe |

So its scans cost 1.45 times the main job's. That leaves out sending the filter, and routing twice the rows.

## Other forms of the night

`bench/forms.py`, seed 55817, 60 million events (30 million as CSV), 4 workers of 2 slots on 8 cores of a quiet Zen 3, with the four forms side by side on its 32. Three fresh clusters of 0.8.0 and of `ebcf005c` in turn, with
four runs each, of which the first and last equalled the reference. The newer build has all other work since 0.8.0 too. MinIO shared the cores. Median seconds, and the worst:

| Input | First run, 0.8.0 | Now | Later runs, 0.8.0 | Now |
|---|---|---|---|---|
| CSV | 6.98 (7.51) | 5.38 (5.86) | 4.01 (4.84) | 3.00 (3.43) |
| By pyarrow | 5.98 (6.62) | 4.36 (4.82) | 3.49 (3.81) | 2.64 (3.05) |
| By Spark | 5.20 (5.96) | 3.85 (3.94) | 3.39 (3.74) | 2.33 (2.63) |
| On MinIO | 11.09 (12.37) | 7.67 (8.12) | 5.39 (6.63) | 4.16 (4.54) |

**CSV's first admission,** which [had become slower](quick-admission.md#the-result), took 1.53, 1.54 and 1.89 s for the 900 files, against 1.62, 1.89 and 1.93. Two patterns that were a sixth of the survey are now seldom run,
and binding no longer waits for the survey; we did not time these apart. Another sixth is each worker's opening of DuckDB, to evaluate the reader's options.

**MinIO was the worst gap.** `QuickReads` signs a ranged `GET` itself, and sends it through the SDK's HTTP client. The SDK makes each bucket's first read, and takes over after any other answer than the bytes, so it still
knows the address and judges every error. In profiles of three runs of 20 million events, on a loaded machine and once each, the reads took 15.5 CPU s in 0.10.0 and take 4.8, of which the same bytes were 1.9 and 1.2, so some of that is load.
The signature is tested against the SDK's and against MinIO. It was not tried on AWS.

## What is left

- A query that scans one table in several stages with joins hashes the unread bytes in each.
- Output vectors are new arrays, which costs about 1 ns a value. An aggregate could read them in lent ones.
- Sorted numbers of four bytes, and codes in pages with NULLs, take the general loops.
- Other requests to a store, and the race around each read, still cost two thirds of what the reads do.
