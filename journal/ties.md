# Ties

## The problem

A retried task must give the same rows as the first attempt, or two consumers see different winners of one dedup. SQL leaves
the winner open whenever the order has ties. The result should not depend on the cluster or on the rules either, or no rule
could be tested by switching it off.

## Options

| Ties break on | Cost | Fault |
|---|---|---|
| File and row number | a column to carry | none exists after a join or an aggregate, and the winner depends on file order |
| All columns of the input | the settlement scan reads 21 columns for 17: 152 estimated bytes a row for 122 | none |
| The columns left after the rules | none | switching a rule off changes the winner |
| **The columns that are live in the pipeline as written** | none | see below |

Rows that are equal on every live column cannot be told apart by any output, so the choice between them does not matter. The
ties are filled before any rule runs. They are left out where the order is proven total: the dedups of deliveries and of claims,
and three of the four numberings, have none, because an earlier dedup or aggregate made their keys unique.

## What it costs

- Reading one more column of a view can change which tied row wins. Every answer is still a valid one.
- A tie column must reach its dedup. `promised_by` is only ever compared with `event_time`, but cannot be replaced by that
  comparison before the first exchange. That is 8 of 122 bytes.
- Values that are equal but differ in form (0.0 and -0.0, 1 month and 30 days) are not told apart.

## What we had missed

Attempts are compared by digests of all that they send. A plan that prunes no columns sends dead ones, in which two winners that
are equal on the live columns can differ. Such plans get the remaining columns as further ties, after the live ones.

Sorting each order-sensitive aggregate by its own argument is deterministic but not valid: `first(a)` and `first(b)` would come
from different rows. All calls of one aggregate that show an order share one. DOUBLE sums sort by their own argument alone.
