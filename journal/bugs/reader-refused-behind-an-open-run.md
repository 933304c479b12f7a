# A report was refused behind the run that it needs

**Found by** an independent tester (a model).

**How it showed.** Two reports passed if they were submitted after the runs before them had ended, and were refused as bad pipelines while those were open.
One read `claimed` of an index that a run without a plan was the first to declare. The other summed a column that the running night was the first to publish.

**Cause.** A request that does not bind is queued only if an open run is known to bring the table or index that it lacks. The ledger knows no index of a run without a plan, and no run's columns.

**Fix.** A run without a plan may declare any index, as it may already write any table. Later runs wait behind it anyway, so that holds up nothing more.

**The column.** The simple rule is to queue every request that fails to bind while an open run writes under one of its paths. I decided against it without building it. A report with a
misspelt column would then wait for the whole night to be told so, and all later runs would wait behind it, which is both commoner and worse than a refusal that a repeat mends.

I first thought that the exact fix needs a new stored field. But the ledger has each open run's plan, and that has its tables' columns. `AwaitedColumns` queues a request if its error names a column, or
a struct's field, that such a table has and its source lacks. The name in the error is not enough, since DuckDB also lists the columns that it does know. Behind a run without a plan, any error about a column waits.
A wrong yes only puts the refusal off until the turn. The cost is that a failed binding decodes the plans of the open runs that write under its paths, and that such a report holds up later runs, as below.
My first version took every new word of a column's type for a field. An independent tester (a model) showed that `HUGEINT`, which a sum is only in the plan, then queued any report with a wrong argument, since DuckDB's candidates name that type.

The request's words have since replaced the error's: see [a straight admission](../straight-admission.md).

**Open: it holds up later runs.** All of its paths are now known at admission, so it could let runs pass that write under none of them. That was not built. Its tables, series and indexes
would still be unknown to the ledger, whose rules against a second bill judge a pipeline's first index by the open runs before it.

Such a run also [listed its input late](waiting-reader-lists-late.md).

**Test.** `UnplannedRunsTest` has both fixes, and mistakes that are refused at once. `LedgerLimitsTest` has the open case.
