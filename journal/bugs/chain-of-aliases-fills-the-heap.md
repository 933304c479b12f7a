# A chain of aliases filled a worker's heap

**Found by** an independent tester (a model), in 0.14.0.

**How it showed.** Sixty months of interest on eight rows, each month rounding the alias of the one before, ran out of memory on a worker of 700m.

**Cause.** Aliases are written out, which made some thousand steps. Each took an array of 64 KiB from `Scratch`, which held them all until the batch ended.

**Fix.** A scratch lends no more than a thread may keep. Further arrays are new ones, which are collected as soon as their step is done.
On that worker, 90 months of four formulas now give the results of DuckDB 1.5.1 on 8 and on 60,000 rows.

| Option | Verdict |
|---|---|
| A scratch for each column | One long formula, or a filter, would still fill the heap. |
| Shorter arrays for few rows | A full batch would still fill it. |

**Cost.** None was measured. Arrays beyond that bound were dropped after each batch anyway.

**Still open.** A loan that uses each month's alias twice is refused at twelve months. DuckDB's binder writes the aliases out, so the statement
doubles with each month before Reckon sees a plan. To avoid that, Reckon would have to split the list in the text, where a name may be a column or an alias.
That is no small fix, and was not tried. With one CTE for each month, sixty months run.

**Tests.** `ScratchTest`, and `SqlLimitsTest.aLoanIsPaidOffInOneListOfAliases` for the open part and its way round.
