# Spread windows

## The problem

A global rank has one partition, and the settlement job's largest customer has 4% to 9% of all lines. Hashing by the
window's key gives that customer to one task: on 500 workers, 20 to 45 times a worker's share. The bound to meet is that
with 40% of the rows on one key, no task holds more than three times its share, whether or not an estimate saw it coming.

## When hashing is safe

With P partitions the hot task holds 0.4 + 0.6/P of the rows, which is within 3/P up to P = 6, and any distribution is
within it up to P = 3. Beyond that, a sample of the input files proves nothing, because a filter that keeps 5% of the
rows can turn a key of 2% into one of 40%. So windows with more than three partitions always sample their own input.

The price, on 200 million events (8.7 million lines), in one process on 8 cores of a shared AMD EPYC, three warm runs
each. The machine was busy (load 30 to 40 on 32 cores), so only the per-stage sums are telling.

| `invoice_lines` | Task-seconds after `charges` | Most rows in a task | Slowest task | Whole run |
|---|---|---|---|---|
| Ranges from a sample | 3.7, 4.1, 3.9 | 416,011 | 0.16 to 0.18 s | 5.3 to 5.7 s |
| Hashed by customer (commit 4da7c99) | 2.4, 2.1, 2.1 | 870,634 | 0.23 to 0.30 s | 4.8 to 5.3 s |

So hashing is about 5% cheaper on 8 slots, where 24 partitions hide a key of 6%. Ranges stayed, since nothing known at
planning time tells this night from one that would put 40% on a task. About half of the difference should be the extra
pass: rows wait, encoded, for their cuts. Sampling before the joins of `charges` and joining only the sample would
remove it, and is not built.

## One mechanism

Cuts are taken over the keys, the order, the ties and last the sending task, so they can fall inside a key, inside a
group of peers, and between identical rows. The first sketch had a special case for each function where peers straddle
a cut. It collapsed once rows carried a *cell*: the cuts not after the row, less the cuts not before it. That number rises
with the order, and gives the peers of a cut a value of their own. A *piece* is then one key, cell and range. It either
holds whole groups of peers or is part of a single one.

What the other pieces add to a frame is then the same frame over one summary row a piece, with `EXCLUDE CURRENT ROW`.
A rank uses `EXCLUDE GROUP`. No new operator was needed: the carries are an ordinary small window.

| Function | Summarised by | Why |
|---|---|---|
| Counts and aggregates, and the ranks made from them | the sending tasks | The receivers then read their range once |
| `dense_rank` | the receivers | Distinct values cannot be counted from parts |
| `lag`, `lead` | the receivers | The rows at both ends of each piece go to one task, where their neighbours are adjacent |

Only keys that a cut falls in are summarised, which is at most one for each cut.

## Sliding frames

A frame with an offset kept each key in one task. With a quarter of 3 million rows on one key, a fraud pipeline took 4.6 s on
workers of 1 GiB and 376 s on 512 MiB. The first guess was that one large frame thrashes. It does not: in 75 MiB, DuckDB ran each
of four sliding calls over that task's million rows in 1.6 to 2.9 s, and three of them with one order in 4.5 s. With the second
order on top it had not finished after 25 s.

Carries cannot serve a frame with an offset, so each range now also gets, as guests, the rows that its frames reach.

| Frame | Who is a guest | Not chosen |
|---|---|---|
| `RANGE` | Rows past a cut that is moved back by the offset | Moving each row forward instead: a month after 28 February is not 31 March, though a month before 31 March is 28 February |
| `ROWS` | Each sender's own last n rows before a cut, which include the true last n | The true last n, which takes another stage that all wait for |

A pipeline of that shape took 7.4 s on three workers of 512 MiB, where the hashed plan (51a4637) was stopped after 55 s.
Guests cost a sample and, for `ROWS`, a sort at the sender, so the planner uses them only where its sample shows a hot key.

## What went wrong on the way

- **Identical rows.** The sample was specified as a hash of the row, so that every attempt takes the same rows. That takes
  identical rows all or none, and would miss a key of 40% if the window reads nothing else. The n-th copy of a row is now
  decided by a hash of the row and n.
- **Averages.** The sum over the count as doubles matched DuckDB 2.0 in a first test on all 100,000 groups, and then
  failed on 37 of 200 in the first real one. Its optimiser turns `avg` into that division only in some queries, such as
  those that also ask for the sum; its own `avg` divides in extended precision. The two differ on 23,609 of 100,000 groups
  of decimals. The rewrite is now off everywhere, and split averages end in DuckDB's `finalize` over a rebuilt state.
- **The join after the window.** At 30 billion events the invoices are estimated at 12 million rows, and the planner chose to hash all
  lines a second time rather than broadcast them. But the lines already lie in ranges of the customer. Each invoice now goes
  only to the ranges between the cuts before and after its key. That took the estimated bytes of the run from 178 to 155 GB.

## When a window is cut into ranges, as of 0.11.0

A window over more than about 500,000 rows runs on all workers. If the input's sample shows its keys to be even, it is
partitioned by them. Otherwise a sample of its own rows cuts the order into ranges, each task runs the window on one range, and a small table tells it what the other ranges add.
If at least half of a scan's filtered rows reach the window, the sample is read from the files beside the scan, so nothing waits for the cuts.

A window slides if each of its calls is a `lag`, a `lead`, or any function over a frame of up to 1,000 `ROWS` each way or a
constant `RANGE` of integers, decimals, dates or timestamps. If it has no key, or the input's sample shows a key with more than a
task's share, it is cut into ranges too, and each range also gets the rows that its frames reach. Peers stay in one task.
A frame that covers most of its key gains nothing, and sends the key's rows many times.

## What is spread in 0.17.0

### Aggregates

Sums and averages of integers and decimals, counts, `min`, `max`, and the boolean and bit aggregates are *split*: each task computes a part before rows
are sent. They have DuckDB's result to the last bit. Sums of DOUBLE and variances are split too over large inputs.
Ordered aggregates and all others run one group to a task, except the quantiles that `rank-quantiles` takes.

### Windows

A window over more than about 500,000 rows runs on all workers. Whether they can also share one large partition depends on its calls:

| Spread over all workers | One partition to a task |
|---|---|
| `row_number`, `rank`, `dense_rank`, `ntile`, `percent_rank`, `cume_dist` | `nth_value`; `lag` and `lead` with `IGNORE NULLS` |
| `first_value`, `last_value` and aggregates that split, over frames that end at the current row or are unbounded | Other aggregates; `EXCLUDE`; frames with an offset |
| `lag` and `lead` by a constant of up to 1,000 | `ORDER BY` inside the call; a `first_value` or `last_value` that may end among the row's peers |

If one call of a window is in the right column, the whole window runs that way, unless it slides. A window whose input an earlier
join or dedup has already partitioned by its key stays there.

A window slides if each of its calls is a `lag`, a `lead`, or any function over a frame of up to 1,000 `ROWS` each way or a
constant `RANGE` of integers, decimals, dates or timestamps. Its large partitions are shared too, though peers stay in one task.
A frame that covers most of its partition gains nothing, and sends those rows many times.
