# Declared columns of `published/` changed places after the first night

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** A table had `(tax, net)`, and its reader declared `columns = {net: ..., tax: ...}`. A `UNION ALL` with tonight's rows was right on the first night, and gave 119 and 119 for 200 and 38 on the second.
- **Cause.** `columns` gave the order only while there was no file.
- **Fix.** `DeclaredOrder` keeps the declared order, in the engine and the reference, if the declared columns are all of the table's or its first ones.
- **What lost.** Moving any declared column to the front, or dropping the others, would silently change pipelines that declare only a key and read the table by position.
- **Tests.** `ColumnOrderTest.declaredColumnsKeepTheirPlacesAfterTheFirstNight`, `ReferenceRunTest.earlierRunsHaveTheirColumnsInTheDeclaredOrder`.
