# When a filter may move

## The problem

The settlement job deduplicates 200 million events and then keeps 5% of them, three views later. Moving that filter to the
scan is most of the speed of the plan. But two of the faults that other engines' users reported are filters that moved when
they should not have: past a dedup, and onto a row where a cast fails.

## One function

`FilterLegality.obstacle(operator, input, predicate)` returns the reason why a predicate may not go below an operator, or
nothing. Its switch is exhaustive. Sieves ask it too, and explain prints its reasons, so what an analyst reads is what decided.

| Operator | A predicate passes if |
|---|---|
| Dedup, window, aggregate | there are keys, it reads only keys, and it cannot tell equal keys apart |
| Join | it reads one side, and that side is never padded with NULLs |
| Limit, numbering, a choice, an opaque query | never |

The last condition of the first row is for 0.0 and -0.0, which are one key and two texts. In our test of it, the reference
(DuckDB 2.0) differs from our plan without moved filters in 334 rows, so that test compares with the naive plan.

## Predicates that can raise

Whatever is not on a list of safe functions and casts can raise; all arithmetic can. Three options:

1. **Move them anyway.** A run fails on a row that a join or a dedup would have removed.
2. **Never move them past anything that drops rows.** Right, but `WHERE quantity * 2 > 14` then runs after every join.
3. **Leave the predicate, and move a lenient copy**, `coalesce(try(p), true)`. The copy drops the rows on which `p` is false
   and keeps those on which it raises, so the original still fails the run if such a row reaches it.

We use 3, for casts and arithmetic, whose errors TRY catches. A predicate that can raise does pass a grouping on its keys and
the kept side of an outer join, where it meets the same values, unless an earlier filter that may be its guard stays behind.

One exception: in `FROM a, b WHERE a.x + 1 = b.y` the equality must become a key, and is computed on every row of `a` that
passes its own filters. The terms of one WHERE have no order in SQL, so a term on a third table does not guard it. Our first
version computed such a key above the other joins of the FROM list, where it kept join order from undoing a cross product.

## Shared steps

Steps are visited last to first, and a view gets the OR of what its readers let through. That filter is optional: it is applied
only where the sample says that it drops a fifth of the rows. Where it must stop, what it implies goes on. For the settlement
job the readers want `(type IN (...) AND NOT on_hold) OR (type IN (...) AND (on_hold OR on_hold IS NULL))`; the common term is
factored out and reaches the scan, and the rest is dropped because the sample shows that it keeps everything.

An optional filter becomes required once it passes a grouping. Applied to one branch of a union only, it would leave part of a
group, and a later expression could raise on the wrong total.

## Sharing a plain scan

We expected that a view which only scans a file should be scanned again by each reader, with that reader's columns and filters.
TPC-H at scale factor 10, 8 threads in one process with a 12 GB heap on a busy machine, CPU seconds of one warm run:

| | Q17 | Q18 | Q21 | All 22 as one pipeline |
|---|---|---|---|---|
| Scanned by each reader | 7.8 | 15.0 | 14.0 | 125.5 |
| Scanned once and held | 8.2 | 13.0 | 13.0 | 89.7 |

So a view is rescanned only when its rows would not fit in a quarter of memory, and the scans cost less than spilling them.
