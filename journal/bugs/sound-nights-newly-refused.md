# Sound nights were newly refused

An independent tester (a model) found seven nights that 0.4.0 published rightly and the guards of 0.5.0 refused.

| Guard | Cause | Fix | Test |
|---|---|---|---|
| `Copies` | It counted a prefix of bytes that ends inside a value | That is a cut upload only if whole rows are shared and more follow, or if there are ten | `CopiesTest.aLongerLastValueMakesNoCopy` |
| `Subtotals` | It took any words after `Subtotal` as its label | A medical term or a company needs a sum | `CsvEndLinesTest` |
| `EndLines` | It took `End of month adjustment` for a closing line | It is a record if it ends in a word such as `adjustment`, `fee` or `rental` | The same |
| `Subtotals` | It saw rows that any but a simple filter drops | A scan is told the rest of the filter above it, and asks DuckDB about a row before it refuses that | case `csv-totals-dropped` |
| `TableStart` | It refused `skip = 1` with `columns` if a new name is another column's old one | Only if the header has no other names, or other files go by their headers | `CsvChecksTest.underSkipAColumnMayTakeTheFormerNameOfAnother` |

The first version asked once for each row, and took 21 s for 20,000 subtotals; it now asks once a window. A subtotal that only a join, an aggregate or a filter above those leaves out
is still refused, and `only_records = true` is the way on.

The other two [were in SQL](sound-sql-newly-refused.md).
