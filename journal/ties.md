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

## What we had missed

Attempts are compared by digests of all that they send. A plan that prunes no columns sends dead ones, in which two winners that
are equal on the live columns can differ. Such plans get the remaining columns as further ties, after the live ones.

Sorting each order-sensitive aggregate by its own argument is deterministic but not valid: `first(a)` and `first(b)` would come
from different rows. All calls of one aggregate that show an order share one. DOUBLE sums sort by their own argument alone.

## Equal values that look different

0.0 equals -0.0, and 1 day equals 24 hours. DuckDB keeps whichever it meets first, and rows arrive in any order. Given the same
eight rows forwards and backwards, 8 of 11 queries showed another zero. The digests of rows are canonical, so they would have
passed two such attempts as equal, while `1 / x` downstream gave both infinities.

| Option | Verdict |
|---|---|
| Turn every -0.0 into 0.0 | Differs from DuckDB where only -0.0 occurs, as after `round` |
| A column with the sign, added by the planner | It travels with every row, and a computed key loses its partitioning and its filters |
| **Decide inside each task, when its SQL is written** | Chosen, and the only one built. Plans do not change. |

Orders end in the sign, as the Java operators' already did. A group or an extreme is negative only if all its zeros are,
which gives the same in parts. On 24 million rows and one thread, `min` and `max` of a DOUBLE went from 0.25 to 0.39 s, and
`max` of an interval from 0.46 to 1.31 s. A sliding `max` over 2 million went from 0.44 to 0.56 s.

## Where SQL leaves a choice, in 0.17.0

| SQL | Result |
|---|---|
| Ties in a window, `LIMIT` without an order, `first`, `list`, sums of DOUBLE | One valid answer, the same on any cluster and after any fault. Ties break on the remaining columns. |
| Sums and averages of DOUBLE, variances, `corr` and their kin in a `GROUP BY` or a total | With up to 2 million input rows in the pipeline, the values are taken in ascending order. With more, they are computed as in the next row. |
| Sums, averages and products of DOUBLE, variances, `corr`, `skewness` and their kin over a window's frame | They are made from integers, so the bits are the same in any plan, though the last can differ from DuckDB's. A sum is exact down to 1e-77 of its greatest value, and rounded once. |
| `ORDER BY` in a subquery, view or table | It reaches `LIMIT`, `DISTINCT ON`, `first`, `last`, `list`, `string_agg` and windows without an order, through projections, filters and subqueries in `WHERE`. So does the order of `VALUES`, `range` and `UNNEST`. A join, `GROUP BY` or `UNION ALL` ends it. With `DISTINCT` a value stands where it first occurs, but a moving frame sorts by value. |
| Values that are equal but look different: `0.0` and `-0.0`, `1 day` and `24 hours` | A group, `min`, `max` or tie shows one of the forms that occur in it, whatever their order of arrival. A group, `min` or `max` is `-0.0` only if it has no `0.0`. |
| The sign of a computed NaN | Either, as in IEEE 754, and the same on any cluster. All NaNs are equal, so only `signbit` and a cast to text show it. |
| A `median` or `quantile_cont` of DECIMALs that lies between two values of the type | One of those two, the same on any cluster. Cast to more decimals for the exact value. |
| Two conditions of one `WHERE` over a list of tables | Either may be tested first, so one cannot guard a cast in the other. Put the guard in a view, or use `TRY_CAST`. |
| `now()`, `current_date` and their kin | The time of admission, to the millisecond, in the run's time zone. |
| `random()`, `uuid()` | Different for each row, and fixed before anything reads them. `reckon reference` refuses them in a window's order. |
