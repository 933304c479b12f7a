# A report took undeclared dates and flags for text

**Found by** an independent tester (a model).

**How it showed.** The latest of `12/31/26` and `01/04/27` was the first, and `paid = 'true'` found no `yes`.

**Cause.** Since 0.16.0 only a pipeline that bills had to declare them.

**Fix.** Every pipeline declares a file's dates, flags and amounts that would be text. A column that has only `NO` stays a text in a report, as Norway's code. Folder keys are as before, since `paid=true` is a text in DuckDB too.

**Cost.** A report that only copies such a column must declare it as `VARCHAR`.

**Test.** `UndeclaredColumnsTest.everyPipelineDeclaresValuesThatWouldBeText`
