# A window's sum or statistic of DOUBLE had other last bits in another plan

- **Found by** the random pipelines.
- **How it showed.** 8,204 of 23,763 running sums differed between two plans. So did `stddev`, `corr` and their kin.
- **Cause.** DuckDB adds in a tree over all rows of the task, so a frame's rounding depended on the other partitions there.
- **Fix.** A task's DuckDB gets aggregate functions of our own, one for each `Statistic`. `ExactSum` cuts each term into digits at fixed places and keeps the highest six or nine places, so neither order nor grouping changes a bit. `Moments` takes the differences as integers and rounds last.
- **Cost.** The last bits can differ from those of earlier releases and of the reference. A state takes 96 bytes for a sum, 128 for a variance and 296 for `corr`, and a window holds one for every 15 rows. Over 6 million rows and a frame of 100, on two busy cores, a sum takes 14 s where it took 12, and `corr` 28 s. The tester measured two to six times the time for `corr` and the regressions. Beside an infinity a covariance is always NaN and `fsum` is infinite, where DuckDB's follow the order of the rows.
- **Tests.** `FramesTest.equalTheReferenceAndHaveTheSameBitsUnderAnyPlan` and `StatisticFunctionsTest`

## What it also mended

- A moving sum over a `RANGE` on 6 million rows did not end in 100 s, and takes 18 s. It was taken to depend on the order of peers, so its frame was restated with three sorts, and it was five sums. All that spilled, at a minute for each gigabyte.
- One large group of `corr` or `skewness` failed for memory, since its values were held and sorted. Above 2 million input rows, `ExactStatistics` uses the same functions (`FloatSumsTest.aStatisticOfOneLargeGroupNeedsNoMemory`).
- A running `stddev(DISTINCT x)` sorted each row's frame.

## What was tried

- Release 0.5.0 wrote a sum as four sums of 62-bit digits in SQL. That covered 2^-107 to 2^88, and no squares.
- All places of a double would need no rule for dropping any, but take 2 KB for a `corr`.
- DuckDB streams a running frame without an order, and then hands a function of the C API the first row of a chunk for every row. The comparison with DuckDB's own functions showed it. Such a frame now ends at `0 FOLLOWING`.
- An empty destructor also stops the streaming, and was the first fix. An independent tester (a model) then aborted every worker with three running regressions over 10 million rows: when DuckDB finds no room for a window's states, it destroys states that it never made, and throws in a destructor. `LargeGroupsTest.runningStatisticsOfALargePartitionFit` ended the JVM so.
- That run needed more memory than in 0.5.0 too. So where the trees of one partition would take over a third of a slot's DuckDB, `KeyedQuery` uses DuckDB's own statistics. On a worker of 1 GiB that is from 1.7 million rows for `corr`, and 4 million for a variance. Sums are always exact.
- A product keeps 128 bits and rounds last. Exact sums of logarithms would need a logarithm of 100 bits for every value.

Left: those large partitions, and `entropy`, `approx_top_k` and `approx_quantile`, which have no small exact state. An order of their own would settle their bits, but DuckDB then holds and sorts each frame anew, and fails from some hundred rows a frame.
