# Planes, and four ways to fuse that lost

## The problem

After [0.10.0's work](fewer-passes.md), the tasks after the scan and the scan's routing took 9 of the 27 sampled CPU seconds of a warm run on 200 million events. Routing was the largest part, and
it grows as pages shrink. On 500 workers a scan's pages have about 100 rows, and each had every column's range, divisor and dictionary found anew.

**The aim was missed again: this work takes about 0.9 of 0.10.0's time on four workers, and about 0.85 with pages of 100 rows.** Both are products of the ratios below. We could not show the gain in whole runs.

## How it was measured

A throwaway program planned that night for four workers of two slots, and replayed all tasks after the scan on one thread. It also routed one scan task's 130,000 rows, which is scaled to the night's.
**The machine was a heavily loaded Emerald Rapids**, on which processes side by side differed by a fifth. So the builds took turns, task by task, on one core. Unchanged stages then mostly agreed within 3%.
Figures are CPU milliseconds, each task's better of two. Only those in one row can be compared. All builds gave the same digests on all edges, and output of the same size.

## Each change's own gain

| Change | Part | Before | After |
|---|---|---|---|
| Planes (`9ecfe566`) | Routing a scan into pages of 100 rows | 2,974 | 1,943 |
| | Into 24 partitions | 1,688 | 1,529 |
| | The dedup's stage, reading large pages | 3,747 | 3,487 |
| | The same, reading pages of 100 rows | 3,862 | **4,097** |
| A scan's batches go into planes without being joined, and not every small page is searched for repeated strings | Pages of 100 rows; 24 partitions | 1,698; 1,434 | 1,482; 1,251 |
| A dedup's rivals meet by the hashes that it has (`EqualRows`), and numbers are compared without branches | Judging, in the profile | 594 | 314 |
| Parquet's differences in vector instructions, into room that is made once | The writer without zstd, in the profile | 678 | 600 |
| A spread `row_number` carries `1 PRECEDING`, which Java has, and not `EXCLUDE CURRENT ROW` | Opening a database before the last stage, on a real worker | 0.8% of its samples | Not timed |

A plane holds several narrow columns of a row side by side in up to eight bytes. The router packs first, with one range for the whole flush, and then moves about four planes in place of 16 columns.

**Planes cost bytes.** Ranges are wider, and runs are lost. All edges grew from 222 to 241 MB, and pages of 100 rows by 14%. On 132 real Zen 3 workers, the first form of planes shuffled 20.3 GB where 0.8.0 shuffled 17.6,
and the dedup's tasks took 241 to 262 s against 206 to 229. A column's reader now passes over eight bytes a row, which the profile showed. Since then, the large pages of wide edges keep their own ranges, and so does a column of many NULLs.
A field without a divisor is also read without multiplying, which under AVX2 takes 0.31 ns in place of 0.65.

With those three, under AVX2 and with pages of 340 rows, planes took routing from 2,879 to 2,039, and the dedup's stage from 5,151 to 4,512. That was still on the Intel processor, whose last cache is far larger.
**Planes have not been timed against their absence on real machines.** To do so, let `Router.savesBytesFirst` return true.

## What lost

| Design | Measured | Why |
|---|---|---|
| One pass for all readers of a step (`54dc24d8`). Steps take turns as continuations, and share what a held batch unpacks. | The two stages with shared steps: 5,168 became 5,080. All stages: 8,743 became 8,823. | We had expected 8 to 10%. Readers choose different rows, and picking those (0.7 ns) costs more than unpacking (0.3). A router reads only when it flushes. It also needs an internal class of the JDK. |
| Rows of a forward edge handed over as they are, text included (`588fdc66`) | 8,743 became 8,479, without the collector's time | That 3% is the most it could give, since those rows could neither move nor spill. The bytes held for all edges doubled, to 472 MB. A hashed edge keeps one row in 500 at home on a large cluster, so we did not try it there. |
| Generated code. We wrote by hand the one loop that a generator would make of the job's largest expression. | 12.0 ns a row became 6.2, or 50 ms a night | **Interpreting is not the limit.** Streams, lambdas, batches and plans are 650 of the 8,500 sampled ms after the scan. The rest is in loops over rows. Each process would also compile the code in every run. |
| Physical operators in typed fields of the plan | **Not built.** All that the kernel chooses or compiles takes 132 ms of a warm run, and 188 of a first. | That bounds the gain at 0.5%. It would be for the code's sake, and the planner would have to know what `columns` supports. |
| A window's sorted rows moved as planes (`f880b0e8`) | The last stage: 2,763 became 2,739. A sort of 3 million rows: 0 to 9% less. | Packing and unpacking cost what the fewer random reads saved. |
| Short runs of ties sorted by inserting one loaded digit | 178, 181, 173 and 169 ns a row became 176, 178, 172 and 167, from few ties to many | Within the noise. Not committed. |
| Touching a plane's cache lines in all pages before unpacking | The dedup's stage: 4,049 became 4,125 | Not committed. It may differ on AMD. |

## Five times the share

One worker of one slot and 4 GiB, pinned to one core of the loaded machine, at about `842dee14`. The 300 million events were three nights of different seeds, of 200, 40 and 60 million, read through a list of globs.
So no file was read twice, but there were only 39,000 invoices. The second run's seven tables equalled those of DuckDB, once it broke ties between the three nights' customers by the remaining columns.

| Events | The worker's CPU s in each run | CPU ms for a million events | Peak resident memory | Spilled by operators |
|---|---|---|---|---|
| 60 million | 14.0, 10.3, 9.1 | 233, 172, 152 | 3.0 GiB | 0 |
| 300 million | 49.4, 42.9 | 165, 143 | 3.0 GiB | 0 |

**There is no cliff.** Two parts do grow, in ms for a million events: sorting from 7 to 11, since a task then has over 4 million rows, and the collector from 1.1 to 2.5. Fixed costs shrink by more.
One worker has no network, and this machine's page cache was not limited to the 4 GiB.

## The roofline

CPU seconds of four workers of two slots on 200 million events, with the kernel of `ef4d3ae3`. Each column is one profiled run, the fourth and the first. **Other work shared those cores**, so that they took 10 and 15 s.
Earlier code took 22 to 24 CPU seconds on a quiet AMD EPYC where it took 31 to 34 here, so trust the shares. The limits were measured or estimated on a Zen 4.

| Part | Warm | First | Limit |
|---|---|---|---|
| Snappy | 9.3 | 9.7 | 3.5 |
| Reading, checksums and decoding | 8.2 | 12.2 | 3.0 |
| Routing, digests, packing and unpacking pages | 4.6 | 4.8 | 0.9 |
| Dedups, joins, aggregates, expressions | 4.1 | 5.3 | 1.0 |
| Ranges, sorts, windows | 1.5 | 1.6 | 0.9 |
| Writing Parquet | 1.6 | 1.6 | 0.8 |
| Network | 2.2 | 2.9 | 0.9 |
| Collector | 1.0 | 1.0 | 0.3 |
| [Compiler](what-to-compile.md) | 1.7 | 13.3 | 0 |
| The rest | 0.6 | 1.3 | |
| **In all** | **34.9** | **53.7** | **11.3** |

So the four rows after the scan are a third of a warm run, and about twice their limit at the quiet machine's speed. A profile of 0.10.0 had the same shares, within a point each.
No loop among them has more than a thirteenth. The limit's program encodes nothing, takes no digest and simplifies the rules. Ours is made of dozens of passes over a column at 0.3 to 1.6 ns each.
Even at their limit, a warm run would lose only about a fifth of its CPU time.

## What is left

- Time planes on real machines, with and without. On a slow network their bytes may cost more than they save.
- Picking chosen rows is the largest loop. The Vector API's `compress` could take it on AVX-512, at the price of another trial at the start.
- A dedup finds its repeats only after the last block. Work during the scan is balanced between workers, and work after it is not.
- `CASE` and `coalesce` copy all branches end to end before they choose, which takes about 0.2 s.
