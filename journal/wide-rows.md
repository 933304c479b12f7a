# Wide rows: fewer passes and fewer copies

`bench/slow/cases/wide-rows` has rows of 250 bytes, mostly text, that all survive the scan. [write-once.md](write-once.md) covers the exchange itself.
Unless a table says otherwise, the figures are of 4 million rows (`--scale 0.5`) on two workers of 750 MB and four cores. Other work kept the machine's load between 30 and 140, which
moved CPU seconds by a third for the same code. Bytes and counts are firm, and the gain in time of a single change mostly is not.

## Beside DuckDB: the target is missed

These are single runs at different moments and loads, not in turn. The column "after" is a second pass, from before the last changes to samples, spills, folds and the second window, and its rows were not compared.
DuckDB had 1,500 MB and used 1.5 to 2.0 GB, and the two workers about 1.5 GB. That is far more than a quarter of the bytes exchanged.

| Case | 0.16.0: s, GB written | After | DuckDB |
|---|---|---|---|
| `dedup` | 6.8, 1.21 | 6.6, 0.30 | 2.5, 0.12 |
| `group` | 7.5, 1.16 | 6.8, 0.15 | 2.2, 0.42 |
| `number` | 16.4, not measured | 7.5, 0.44 | not run |
| `chain` | 18.3, 6.21 | 14.2, 1.2 | 11.1, 2.24 |
| `batches` | 25.4, 9.23 | 10.5, 1.9 | 3.8, 0.58 |
| `join` | not run | 9.6, 0.51 | out of memory, while it kept the rows' order |

The bytes fell four to eight times. The time did not reach DuckDB's, and for one plain exchange it hardly moved. The collector and the output's zstd, where DuckDB writes Snappy, are the largest parts left.
Not measured: the final code in turn with the old and with DuckDB, four times the rows, TPC-H, and the main job's time.

    python bench/slow/run.py DIR wide-rows --scale 0.5 --worker-memory 750m --duckdb-memory 1500MB

## Each change alone

| Change | Case | Before | After |
|---|---|---|---|
| Withheld and compressed edges | `dedup`, written | 1.21 GB | 0.30 GB |
| Texts by reference in router, pages and Parquet writer | `dedup`, allocated by one worker; its full collections | 6.3 GB; 29 | 2.9 GB; 13 |
| Cuts from a scan of the keys | `number`, edges with all rows; written | 2; 886 MB | 1; 440 MB |
| A second window stays in the ranges | `batches`, edges with all rows | 5 | 3 |
| It reads the first window's edge again | the same | 3 | 2 |
| Partitions sized for the table of groups | `group`, partitions; spilled | 24; 178 MB | 48; none |
| Prefixes for ranges of texts | `number`, the search's share of a profile | 17%, in 0.15.0 | not among the 25 largest |

## Cuts between peers

Cuts used to take in every column that breaks ties, and the sending task, so that even identical rows could be parted. That has two costs. The sample needs all columns, so it was
taken of the rows themselves, which waited on an edge meanwhile. And a second window cannot stay: it breaks ties by the first one's result too, so rows that a cut has parted may have to change places.
Merely handing the old cuts' order to the second window would give wrong rows.

The rule `cut-between-peers` cuts by keys and order alone, where the input's sample shows that no group of peers has half a range's share. It asks that of all these columns or of any one of them.
Without that evidence the old plan stays. A hot group that the sample misses costs balance only, and no revision mends it, since only hashed edges are judged lopsided.

The first version still spilled 127 MB, in the sample: it counts the copies of every row. Where rows seldom repeat, they are now taken by their hash alone.
`lag` spilled all of its rows, because a count over each piece ran as a second operator while the first still held the memory. It now runs with the first.

## Texts by reference

An allocation profile showed 14 bytes allocated for each byte exchanged. `TextRefs` points at texts of 28 bytes or more in the mean, in the pages or vectors in which they came. The router copies each
straight into its page, a sort into its output batch, and the writer into its Parquet page. Shorter texts, such as the main job's ids, take the old paths. A sort compares the texts that it only carries for tied rows alone.

**A wrong guess:** one copy in place of three was at first no quicker. The old scatter read in sequence; the gather waited for memory at every text, and took 10% to 13% of a profile.
Touching 64 texts before copying them, and flushing at a quarter of the bytes, brought that to about 5%.

## One model of memory

`Footprint` has what a sort and a table of groups need, and the share of a slot that operators get. Tasks count by it and the planner sizes by it. Tasks had also counted every plain text in a page
twice, as if it were packed two letters to a byte. Two windows with different orders in one task still hold their rows at once, and the planner sizes for one.

## The collector

It took 30% to 44% of the CPU. A full collection costs 70 to 120 ms here, three quarters of it for the JVM's own small objects and not for rows, so only their number counts.
Large edges no longer pass through the heap's store, are not folded ahead, and the buffers of huge Parquet pages and of the writer are reused by weak references.

| Tried, one run each | `group`: CPU s, of which collector | `number` |
|---|---|---|
| As launched | 16.8, 5.2 | 21.2, 5.2 |
| G1 with two threads | 21.0, 6.3 | 24.0, 6.7 |
| A young generation of 64 MB in place of 128 | 14.7, 3.9 | 21.0, 4.6 |

What is left is each task's own partition, which outlives a young collection. No pool of pages was built: a page's planes are found from its array's end, and folds and shared tables keep pages beyond their task.
Partitions of a quarter of the size would mostly die young, by arithmetic, but make four times the files.

[small-heaps.md](small-heaps.md) goes on from here, and builds that pool after all.

## Plans

| Case | Change | Effect |
|---|---|---|
| `full-join` | A left join in Java, then the right rows that it never met | As quick as its control, the left join; it took 1.75 times as long |
| `unmatched-rows` | `IS NULL` on a left join's key makes an anti join | As quick as its control. The anti join is still estimated at 1 million rows for 18 million. |
| `fiscal-year-filter` | A table of up to 80,000 rows, 2 MB and 8 files is sampled whole | 365 rows are estimated, in place of 1 |
| `totals-by-name` | The same, and nothing else | The calendar's filter is now known, so `aggregate-before-join` fires. 1.2 times its control, from 3.2. |
| `above-own-average` | Readers that each keep under a tenth of a view scan it themselves | The plan has two scans, but still takes about ten times DuckDB's 0.07 s |

The ratios before are those of 0.15.0 on eight cores. The wait before a short run's first task was not worked on.
