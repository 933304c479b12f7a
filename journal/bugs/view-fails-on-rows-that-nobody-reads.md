# A view's formula failed on rows that its reader filtered out

- **Found by** an independent tester (a model).
- **How it showed.** A view had `value::DECIMAL` or `ln(qty)`, and was read `WHERE kind = 'weight'`. That was published, but failed with `--plan naive`, or once a check read the view's ids.
- **Cause.** Only `move-filters` kept the other rows from the formula, and a shared view gets the OR of its readers' filters.
- **Fix.** In every plan, `SkipUnwantedValues` carries each column's conditions down through filters, projections and views, and puts a `CASE` around a cast of text, a logarithm or one of their kin.
- **What lost.** Guarding all that can raise would put a `CASE` around most arithmetic. A copy of the view for each reader would repeat its joins.
- **What stays.** No condition passes a join or a grouping, and an overflow has no guard. Both fail loudly.
- **Test.** `UnwantedValuesTest`, whose case with a join is expected to fail.
- **Read again for 0.15.0, and not tried.** A guard is a formula of the view's own row, and whether a join keeps that row is not. The formula would have to move above the join, out of a view that others may share.
