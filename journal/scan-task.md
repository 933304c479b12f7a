# The scan task, step by step

## The problem

The scan and first exchange take 9.5 s of [a real worker's night](night-roofline.md). We set out to take 2 CPU s off, and **missed that**.
With AVX-512 a warm task is 7 to 9% faster, which is 0.2 s here, and sends 3% fewer bytes. More was gained away from the main case: in a first run,
with AVX2, and on files with large row groups.

## How it was measured

A throwaway program ran the real scan tasks of a plan through `Kernel`, with a worker's JVM options and no network: 32 million events of a night of
12 billion, about 6 million to a task, read past the cache, sampled, and cut into 400 partitions. The digests of the rows sent were the same before and after.
Times are CPU seconds, scaled to 60 million events, on one virtual core of a Zen 5. Other work made the same code take from 1.7 to 3.5 s, so
old (`4d8ec13`) and new ran **at the same time on the same core**. AVX2 is `-XX:UseAVX=2` on that processor. Nothing here was timed on real workers.

## Each step and its limit

Profiles of ten warm passes. Cycles are for a row of the input, at 3.5 GHz. The limits are arithmetic, not trials.

| Step | Before, ms | After | Cycles a row | Its limit | What changed |
|---|---|---|---|---|---|
| Snappy | 969 | 925 | 54 | [42 to 47](sparse-snappy.md#the-roofline) | [Moves are planned in 16 bits](sparse-snappy.md#a-second-round) |
| Reading, and the copy to the heap | 212 | 214 | 12 | 2, without the copy | |
| CRC of what is read | 67 | 69 | 4 | 2, for 52 bytes | |
| The filter, and all dictionary codes | 141 | 122 | 7 | 3 | The filter is asked only about the words, and tested on packed codes |
| Finding plain text | 138 | 88 | 5 | 2 | Lengths are guessed while under a sixth of the guesses fail |
| Other values and NULLs | 91 | 87 | 5 | 2 | |
| Row samples and the digest | 118 | 105 | 6 | 3 | A sample hashes a string once |
| Ordering by partition | 134 | 80 | 5 | 2 | Strings are scattered, not joined and gathered |
| Writing pages | 146 | 131 | 8 | 3 | The last alphabet is tried first; narrow numbers are packed by eights |
| Files, compiler and collector | 171 | 180 | 10 | | |
| **In all** | **2,187** | **2,001** | **117** | **61 to 66** | |

A repeat under more load gave 3,501 and 3,267. A pass allocates 1.27 GB, against 1.96.
Snappy is near its limit, and no other step has more than 0.17 s between it and its own. All of them at their limits would save 0.9 s here.

## Where more was gained

| Case | Before | After | Why |
|---|---|---|---|
| The first 32 million rows after a warm-up, under load | 6.2, 5.6 | 5.2, 4.7 | Mostly less compiling, below |
| AVX2 | 4.05, 4.60, 4.95 | 3.10, 3.44, 3.52 | [Tags are found 16 bytes at a time](sparse-snappy.md#a-second-round) |
| The trial of the decoders, in CPU s: AVX-512; AVX2 | 1.7 to 2.7; 4.7 to 6.3 | 0.55 to 1.05 | [The same](sparse-snappy.md#a-second-round) |
| Cold files by pyarrow; by Spark. In turn, with this change alone | 2.9; 3.7 | 2.25; 2.65 | Large row groups are read past the cache |
| Cached files by pyarrow; by Spark; with zstd | 3.20; 3.45; 5.32 | 2.97; 3.16; 5.12 | The steps above. With zstd, 63% is the native library. |

A new JVM without a warm-up or a start-up cache spends 5.7 to 6.6 on its first pass, against 5.9 to 7.1, and a third of that is the compiler.

**Compiling.** Methods that are called once a page reach their threshold in the first real run, and the compiler then inlined the whole reader into them:
`ColumnReader.gather` took it 0.18 and 0.78 s of wall time in two runs. The launcher forbids that inlining, and it takes 0.015 s. One caller of the page writer took 0.4 s likewise.

**Large row groups.** Direct reads had 8 MiB for a row group, and left the rest to the page cache. That suited DuckDB's files alone. Now each column has a part of the buffer by its
size, whose halves take turns (`DirectRange`). Wall time fell as much as CPU time, on a fast disk. A slow one was not tried, and there less is read ahead than before.

## Fewer bytes

Numbers that repeat are written [as runs](pages.md#runs-yes): 30.5 bytes a row became 29.6, in the same time.

## A tie-breaker's prefix, tried

A throwaway router sent only the first bytes of `event_id`, as a number, and settled no ties. So these are upper bounds. The five variants ran at once.
The wire is priced at [24 ns a byte](cheap-messages.md#priced-and-not-built), not measured.

| Sent of 8 bytes | Task | Decoding all pages | Bytes a row | The wire's gain | Gain in all |
|---|---|---|---|---|---|
| 8 | 2.68 | 0.14 | 29.6 | | |
| 4 | 2.52 | 0.08 | 25.3 | 0.30 | 0.5 |
| 2 | 2.55 | 0.09 | 23.3 | 0.45 | 0.6 |
| 0 | 2.47 | 0.08 | 21.3 | 0.59 | 0.9 |
| 0, and the column is not read | 1.81 | 0.08 | 21.3 | 0.59 | 1.5 |

The last row cannot be had. One row of the input in a thousand ties, which is three in every 64 KiB of the column, so fetching the tied ids later would decode nearly all of it again.
The others are 2 to 3% of a night, before a second exchange or a way to start again. Not built.

## What failed

| Idea | Result |
|---|---|
| Copying and hashing a page in pieces of 192 KiB, to stay in the cache | No gain: 2,815 against 2,875 ms read directly, and 2,368 against 2,377 from the cache |
| Decoding a page in windows | Not built. The same rows in pages of 190 KiB took 1.80 and 1.95 s, and in pages of up to 2.4 MB 1.90 and 1.72. |
| A column as its distance from another | Not built. It saves 0.9 bytes a row, but a reader that decodes single columns at single rows would need both. |

Not tried: finding tags straight in the read buffer, so that memory is read while the core computes. By the table it could save 0.17 s.

**The wrong guess** was that the task had seconds to spare outside Snappy. The filter's four passes and their arrays looked dear, and were 4% of it.
