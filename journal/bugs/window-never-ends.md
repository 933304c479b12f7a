# Some windows took time in the square of their rows

- **Found by** an independent tester (a model).
- **How it showed.** A moving sum of DOUBLE over a `RANGE` of days took 29 s on 20,000 rows. So did `stddev` and `arg_max`, `GROUPS` and `EXCLUDE`,
  and lists and sums of `DISTINCT` values. `count(*) FILTER (...) OVER ()` passed its deadline on 2.3 million rows.
- **Cause.** To settle ties, such a call was given an order of its own, and DuckDB then sorts each row's frame anew. It also counts a filtered `count(*)` row by row.
- **Fix.** The rows are sorted once, in the full order, by a `row_number` whose sort the call shares. DuckDB casts the key of a `RANGE` with an offset and then
  shares no sort, so that frame is restated in `GROUPS`. In a frame that starts with the partition, `DISTINCT` becomes a filter on the rows where a value first occurs. The count takes a `CASE`.
- **Cost.** A restated frame takes three sorts.
- **Test.** `FramesTest`

Restating in `ROWS` failed, since DuckDB refuses negative offsets. Restating as a `RANGE` over the rank needs `0 PRECEDING`, which showed another bug:
where a `RANGE` ends at `0 PRECEDING`, DuckDB 1.5.1 and 2.0 drop some of the row's peers, and which ones follows their arrival. Such frames are now restated too,
so Reckon gives SQL's answer, and `reckon reference` may not.

Still quadratic: `mode` over a `RANGE` or `GROUPS` with an offset, since DuckDB's choice between two modes depends on the frames before; `DISTINCT` lists and sums of DOUBLE over a sliding frame, as are `DISTINCT` statistics;
and what is so in stock DuckDB, which is an order written inside the call, and `DISTINCT` with `EXCLUDE`.

DuckDB's own `DISTINCT` over a frame, without an order, was tried first. It ran out of memory on 300,000 rows.

A reader suspected that `fill` slides under an explicit frame. It does not: `Reach.of` refuses every function that goes by position. `FramesTest` holds that too.
