# An `error` in a table's ORDER BY was never reached

An independent tester (a model) left it as a lead. `CREATE TEMP TABLE u AS FROM t ORDER BY if(i = 3, error('row 3'), i)` passed.

**Cause.** A table's files have no order, so its sort keys were never computed.

**Fix.** A stored table that can raise keeps its sort keys, and a hidden check reads them.

**Test.** `ChecksTest.fails`.
