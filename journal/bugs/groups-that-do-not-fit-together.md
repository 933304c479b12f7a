# Groups and partitions that each fit failed for memory together

- **Found by** independent testers (models).
- **How it showed.** Ordered aggregates, and quantiles beside `max_by(x, y, 3)`, failed on workers of 700m and 1g though no group was too large. `count(DISTINCT c) OVER (ORDER BY day)` failed on 2.4 million narrow rows and workers of 2g.
- **Cause.** DuckDB cannot spill the values that such calls hold, or its tree for `DISTINCT` over a frame, and it got all of a task's keys at once. `max_by` with a count held its whole group to settle ties.
- **Fix.** `KeyedQuery` holds the rows, and splits them by key if they are many or if DuckDB says that they do not fit. It guesses no need for any function. `FirstRows` gives `max_by` its ties inside the compared value. `FirstOccurrences` turns every `DISTINCT` in a frame that starts with the partition into a filter.
- **Cost.** The input and the result of such an operator pass through the heap, or a scratch file. Among rows with equal values, `max_by` with a count can pick others than 0.5.0 did.
- **Tests.** `LargeGroupsTest.groupsThatDoNotFitTogetherRunInParts` and `argMaxHoldsOneRowOfAGroup`

Windows with keys now seldom spill in DuckDB, whose spills are [slow](damaged-spill-file.md): a moving sum over 6 million rows went from 18 to 10 s.

Left: one key that does not fit, but for [the common ordered aggregates](one-large-ordered-group.md). An aggregate with an order of its own holds the frames of 2,048 rows at once, and no setting makes that fewer. Sorting a `list` afterwards would hold as many.
