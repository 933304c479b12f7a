# A published column was filtered by another column's bounds

An independent tester (a model) found it. A table had `sıra` and `sira`, and `WHERE sira = 1` skipped its file.

**Cause.** Names are distinct if they differ in lower case, but bounds were found by `equalsIgnoreCase`, which also takes `ı` for `i`.

**Fix.** `Spelling.same` compares names now, also where an index, a partition or a cast of a struct looks for its column. Earlier releases merged the wrong bounds of a table's files and stored them, so two columns that Java takes for one have no bounds at all.

**Cost.** Files are not skipped by such columns.

**Test.** `SpanTest`.
