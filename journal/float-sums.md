# Sums of DOUBLE over large inputs

## The problem

A sum of doubles must have the same bits on any cluster, so the planner gave it sorted input. That puts each group in one
task, and DuckDB's sorted aggregate does not spill. A metering pipeline showed it: on a worker of 1 GiB, one group passed at
4 million rows and failed for memory at 12 million. A CSV's amounts are DOUBLE unless declared, so users would meet this.

## Options

Only the winner was built.

| Option | Verdict |
|---|---|
| Sort the rows first, where DuckDB spills, and add them as they come | Still one task for a total. A hash aggregate under memory pressure may also add a group in pieces, which changes its bits. |
| An exact accumulator in Java, sent as a partial state | Likely the fastest, but it needs a twin for every task that falls back on DuckDB |
| **Bin by magnitude, and add each bin as integers** | Chosen. It is a rewrite into operators that exist, so splitting, spilling and recovery come with it. |

A bin spans 32 powers of two, and its sum is exact. The few bins of a group are then added in sorted order. Counts, extremes and
exact sums of the same `GROUP BY` are made bin by bin too. Other calls are computed beside it and joined back.

Over 200 million rows, a sum and an average in 4 groups and a total take 8.2 s on three cold workers of 2 slots and 1 GiB, on
a busy machine. Rounded, they equal stock DuckDB's.

## When it applies

The last bits can differ from a sorted sum's: 1e16, 1, -1e16 and 1 give 2, where the sorted sum loses both ones. Small inputs
keep the sorted sum, which a user can reproduce in DuckDB with `sum(x ORDER BY x)`. The first idea was to switch on the
estimated size of the largest group, but no result may rest on an estimate. The switch is the pipeline's pinned row count.

## Checked

With the switch forced on for every input, 2,000 fresh random pipelines gave no different row. One failed loudly for another
cause, [since mended](fuzzing.md#what-was-wrong).

## Variances

`stddev` sorted its group for the same reason, and failed alike. The last two options were built, and both read the input twice.

| Option | Verdict |
|---|---|
| Merge DuckDB's partial states | The bits would depend on how the rows fall on tasks |
| Sort only the groups that are expected to be small | The bits would follow an estimate |
| Exact sums of x and x², in one pass | The squares do not fit a HUGEINT, and rounded they cancel: a spread of 100 around 1e9 keeps two digits |
| The binned mean, joined back; then binned sums of the distances and their squares | Three logarithms and 128-bit casts a row, and nine bins a group |
| **The least and greatest, joined back; then the distance from the least as a 53-bit integer** | Chosen. With the range known, one scale serves a group. Two halves and their three products are summed exactly. |

Rounding to 53 bits of the range loses little, since a group's squared deviations add up to at least half of the range squared.
On 3,000 groups the standard deviation was at most 2 units in the last place from the exact one, as DuckDB's was.

24 million rows on three workers of 2 slots and 512 MiB. The last of two or three runs on an overloaded machine, so the workers'
CPU seconds, in brackets, say more than the times:

| | 7 groups | 1 million groups |
|---|---|---|
| Sorted | out of memory | 11.8 s (63) |
| Binned around the mean | 2.5 s (9.3) | 8.1 s (44) |
| Integers from the least | 1.7 s (4.1) | 9.5 s (47) |
| The same, with the rows partitioned once | the same plan | 2.2 s (10) |

Single runs on other data had shown 4.3 s sorted and 10.6 s binned for a million groups, and we blamed the arithmetic. The cost was
in the plan: two partial aggregates that each left half of the rows, and a million totals sent to every worker. Where rows are
joined to the totals of their own many groups, they are now partitioned first. That may follow an estimate, since no bit changes.

Both again, on other data: three runs each in turn, with a load of 30 to 125 on 32 cores. The workers' CPU seconds:

| Groups | Binned around the mean | Integers, partitioned once |
|---|---|---|
| 7 | 7, 6, 6 | 5, 3, 3 |
| 20,000 | 8, 8, 9 | 5, 5, 4 |
| 1 million | 35, 31, 30 | 7, 7, 6 |
| 1 million, each in one file | 24, 23, 22 | 4, 4, 4 |
| 7.6 million | 53, 51, 50 | 24, 22, 24 |
| 1 million, and 30% of the rows without a key | 28, 31, 31 | 32, 36, 34 |

A hot key keeps the rows where they are, and there the new plan costs about an eighth more. For every group, both were within a relative
1.2e-14 of DuckDB's result on the values less their offset of a million.

## One state in place of both rewrites

Bins and the two-pass variance (043a764d has them) were replaced by the option that the first table calls likely the fastest. By then the twin that it
needed existed, for windows. The state is now one class for Java's aggregates, Java's frames and DuckDB's, and travels as a BLOB. A variance reads its
input once, `corr` and its kin are split too, and a sum is rounded once. CPU seconds for 20 million rows in 500,000 groups, on a loaded machine:

| | `stddev` and `avg` | `sum` of DOUBLE |
|---|---|---|
| The rewrites | 24 | 13 |
| States, made in part before the exchange | 14.2 | 10.1 |
| Rows sent as they are, and states loaded ahead | 8.9 | 6.6 |
| DuckDB | 4.8 | 3.6 |

A state has 112 to 160 bytes, so 500,000 of them miss the cache at every row. They are now made before the exchange only for a hot key, or where one stands for
ten rows. The state's digits shrank from 32 bits to 26, because a place without carries overflowed after 2^31 terms, and a night has 2^35. A value then always lies in three digits.

The two-pass variance raised an error for an infinity, as DuckDB 1.5 does. The reference run gives NaN, and now so does every plan.

## Left

Sums over `range()` without large files still hold a group in one task. Medians are
[found by rank](quantiles.md).

## Windows

A window's sum of DOUBLE differed in its last bits between plans, [until it was made exact](bugs/window-sum-follows-the-plan.md). SQL fixes no order of addition, and DuckDB 1.5.1 has no
one answer to match: on one thread, dropping one of 50 partitions changed 24,162 of the other 588,000 running sums, by at
most 7.4e-16 of their value.
