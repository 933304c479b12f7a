# An Avro refund was read as a charge

**Found by** an independent tester (a model).

**How it showed.** In a union of two records with the same fields, both branches gave the same row.

**Cause.** The branches were merged as the columns of two files are, and the branch's index was dropped.

**Fix.** A value is refused if another named branch could give the same one: records of which neither has a field of its own that is never NULL, enums with a common symbol, and fixed types of one size or with numbers.
A field for each branch would have kept the data readable. But the column's shape would then change on the day when a union gains its second branch, and `union_by_name` would read the new files' fields as NULL.

**Cost.** Such a column cannot be read until its sender changes the schema. The other columns can.

**Test.** `AvroScanTest.aUnionIsRefusedIfOnlyNamesTellItsBranchesApart`
