# Sound nights are newly refused

An independent tester (a model) found seven nights that 0.4.0 published rightly and the new guards refuse. All are open; no fix was tried.

`KnownInputIssuesTest` shows three:

- `Copies` counts a prefix of bytes that ends inside a value.
- `Subtotals` takes any words after `Subtotal` as its label, without a sum.
- `EndLines` takes `End of month adjustment` for a closing line.

`SqlLimitsTest` shows the other four:

- `Subtotals` sees rows that any but a simple filter drops.
- `TextOrders` counts any `<` in a recursive statement as ordering a column that is only selected.
- `TableStart` refuses `skip = 1` with `columns` if a new name is another column's old one.
- `ExplicitCasts` counts the written casts of a macro with overloads as added.
