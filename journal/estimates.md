# Estimates from 16,384 rows

## The problem

Stages, broadcasts and sieves are sized from estimates. The sample of a source is 16,384 rows from up to eight stretches of its
files: two millionths of the full night, and not random. Too low an estimate costs memory, too high a one only some tasks.

Each column remembers which expression over which source it is, and which filters that source's rows have passed. So a second
filter is measured among the rows that passed the first: deliveries are 4% of all events and 85% of the billable ones.

## Distinct keys

We began with Chao's estimator, from the keys seen once and twice. Each row is a way in which that failed on real files.

| Case | True | First estimate | Cause | Now |
|---|---|---|---|---|
| Customers, 200M night | 40,000 | 9,630 | a customer's records lie near each other, so few were seen once | 40,000 |
| Delivered shipments, 200M night | about 8 million | 508,000 | two stretches happened to share 255 shipments | 8.2 million |
| TPC-H suppliers | 100,000 | 16,400 | sorted keys from one stretch: their span is that of the sample | the row count |
| Join with rates | about 8 million rows | 5.5 million | 800 sampled rows overstated a key of three small columns | 8.2 million |

1. Rows of one key that lie near each other count as one sighting.
2. If over 90% of the keys were seen once, the repeats are ignored and the count is scaled with the rows.
3. That is capped by the span of the values, unless keys drawn from such a span would have repeated and none did.
4. A key of several columns is capped by the product of theirs, and a filtered key by the unfiltered one.
5. A field that is joined with a smaller source takes that source's count.

Known errors: at 30 billion events customers are estimated at 12 million for 6, since the stretches of that table show no
repeats. Shipments are taken to be unique among all events, where each has 24. A HAVING is guessed to keep a third.

## Counting a filter twice

After a sieve of the keys that pass a filter, the filter itself keeps nearly all rows. The estimator applied its 5% again, and
expected 479,000 rows on the hard night where the main job has 9.8 million. A sieve made from the same fields now hands on the
filters of its source. Likewise a join takes its sides' keys to be unrelated parts of all keys only if neither was matched on
them before; else it assumes that one side's lie within the other's, which errs high.

## Asking the sample

The planner asks about many combinations of few expressions. DuckDB evaluates each expression once, into a bit or a hash a row,
and Java counts the combinations. An expression that raises on the sample has no answer, and gets a default.

## Files in order, calendars and busy keys

Since [plans are revised](revised-plans.md), a miss costs the first wave of a stage. These rules spare that, and ask nothing more of the sample unless a filter has no hit.

| Case | True | Before | Now | Rule |
|---|---|---|---|---|
| `day = X` on files that begin with the day before | 24 million | 732 | half of all, by the rule | If no sampled row passes and the field is in order within the stretches, it is spread evenly between its footers' bounds. |
| One year of a sorted calendar | 365 | 2 | a 200th, by the rule | The same |
| Sales of that year, which cover 2 of 200 | 20 million | 1,220 | half of all, by the rule | The keys that a join draws on are at most the span of the facts' keys, if the sample has met most of those. |
| Scans at 20 hubs of 200,000 sites | 12 million | 2,929 | 216,000 | Under 1% of the keys may have been picked for being busy: half-way, on a log scale, to all being as hot as the hottest. |

Reading further into each piece was not built. DuckDB writes a column of a row group as one page, so the last row costs all before it, at admission. The bounds come
with the sample, in its own footer. Without the test of order, one outlier would make `amount > 1000` pass nearly all rows. Text has no such rule, and is left to the revision.

**Doubt** is the most rows that would be no surprise: three deviations of a filter's hits, all its input if it had none or was guessed, and for a join each row meeting the other side's hottest key. `explain` shows it, and
partitions after a join are hedged by it. It does not decide where to count, since counting costs nothing, and the worst misses were made with confidence.
