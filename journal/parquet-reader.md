# Reading Parquet

## The problem

The scan is half of the settlement job. It reads 17 of 21 columns and keeps 5% of the rows. Carried over from the
library measurements, on one warm core: DuckDB reads 7.6 to 9.0M rows/s, the Java libraries 1.8 to 6.7M, and a throwaway
reader 13 to 15M.

Unless said otherwise, figures here are for 90 files of the 200M night (19.4M rows), on one pinned core of an EPYC (Zen 4,
about 2.8 GHz) that other work shared. Repeats varied by 10 to 25%.

## The design

Flat columns are read in Java. The filter columns of a window of up to 131,072 rows are decoded first, and every other
column only at the passing rows:

- A page without a passing row is neither read nor decompressed.
- Dictionary codes are unpacked at single positions. NULLs are passed by counting bits.
- A dictionary of numbers is never decoded; its page is read at the codes. A dictionary of text is kept.
- There is one path for dense and sparse selections, which keeps the JIT's work small.

Nested columns and rare types go to DuckDB, by row group, as Brotli did [at first](bugs/decimals-in-brotli.md). Tests compare types and stored values with DuckDB's on
files from DuckDB, pyarrow and Spark.

## Snappy

The first version (305e9ab) used aircompressor's native Snappy and read 5.8 to 8.4M rows/s: slower than DuckDB. Five pages
hold nearly all of the tags, about ten for each row. An identifier or timestamp compresses into a literal and a copy of a
few bytes each, so the decoder's time is the chain "load a tag, find the next one". Those five pages, best of 16:

| Decoder | ns a row | with `Unsafe` |
|---|---|---|
| aircompressor, Java | 100 | |
| aircompressor, native | 82 | |
| snappy-java, native | 58 | |
| literal and copy in one step, with a branch on the literal | 67 | 45 |
| the same with masks instead of the branch | 54 | 44 |
| the same with tables (**kept for text**) | 47 to 50 | 39 to 42 |
| the copy's tag shifted out of the literal's word (**kept for numbers**) | 46 | 40 |
| step sizes worked out for all bytes first | 42 | 37 |
| the next tag chosen from two words, or by `pext` | 49 to 57 | 41 to 47 |
| two streams interleaved (timing only) | 77 | 51 |
| only finding the tags, writing nothing | 42 | 41 |

The two that were kept are good at different pages: on a timestamp page 6.5 against 8.6 ns a row, and on the text
identifiers 26 against 20 to 24. Choosing by the column's type beats the pre-pass, and needs no second buffer. With them
(54e5ad6) the scan reads **12.5 to 15.3M rows/s**. That is the throwaway reader's range, not beyond it. Snappy is still 55 to 65%
of the time, and the file reads 10 to 15%.

Wrong guesses:

- That native code would be fastest.
- That a lazy decoder, which resolves only the selected values, would pay. Finding the tags alone costs as much as decoding.
- That two interleaved streams would hide the chain's latency. It was slower, probably for want of registers.
- That `Unsafe` would help. It does in the loop alone, but four passes of the whole scan took 9.2 to 11.7 CPU s with it, and
  8.3 to 9.8 without. So the reader stays memory-safe.

Not built: reading pages of long literals in place, since copying them is 1% of the scan; and decompressing only as far
as needed, since the passing rows are spread evenly. What would help is not reading `event_id` and `received_at`, which
only break ties and have 60% of the tags. That is a question for the planner.
[Vectors](sparse-snappy.md) later halved Snappy's time.

## Reading the bytes

| | Warm seconds a pass | Profile samples in reading |
|---|---|---|
| one `pread` a page (kept) | 1.47 to 1.59 | 2,595 |
| in steps of 128 KiB, to stay in the L2 cache | 1.44 to 1.82 | 2,467 |
| `mmap`, and a copy to the heap | 1.60 to 1.78 | 2,429, and 478 to unmap |

With a cold cache, `posix_fadvise` asks for the needed columns of the next row group and the next file. The time in which the core
waited fell from 0.17 to 0.40 s a pass to 0.05 to 0.06 s. It costs 2% of a warm scan. This machine's disk is fast; the gain on a
slow one is not measured. Input that cannot stay in the cache is [read past it](one-core.md#cold-reads-past-the-page-cache).

## Footers

All 902 footers of the night, on one core:

| Parser | First time | Passes 9 to 12 |
|---|---|---|
| parquet-format-structures | 979 ms | 85 to 115 ms |
| our own, whole | 211 ms | 20 to 41 ms |
| our own, up to the first row group (admission) | 118 ms | 17 to 23 ms |

Admission is on the path of every run and is usually cold, so the Thrift reader is our own. On 8 cores, pinning the 902
files takes 44 to 58 ms warm and the sample 46 to 68 ms. In a new JVM they take 650 and 360 ms.

## The JIT

On one core the first two passes cost about 2.5 CPU s more than warm ones. The largest single compilations were the
methods that are called once a column and window, into which C2 inlines the whole reader. CPU s for four passes, four
runs each:

| Flags | CPU s |
|---|---|
| none | 8.3 to 9.8 |
| no inlining of `ColumnReader` | 8.2 to 10.3 |
| smaller inlining limits | 8.1 to 10.4 |
| `-XX:Tier4InvocationThreshold=100000` | 7.7 to 8.4 |
