# The error of a failed query showed one of its values to every reader

- **Found by** an independent tester (a model).
- **How it showed.** An operator's query cast a customer's name to a number, over a file that no other token may read. A reader found the name in the error, in `status` and in the run's status, detail and record. Of a query that succeeded, no route showed a value.
- **Cause.** `Audience` guarded rows and files. A run's error was the same text for whoever asked, and `RunViews` did not know the caller.
- **Fix.** No status can be made without its caller, and it asks `Audience`. Others see that the query has failed, but not its error, the planner's warnings or its refusal. Its detail and analysis, which quote the errors of attempts, are not there for them.
- **What stays.** A query's SQL and the names of its files are in its record, as any run's are. The errors of pipelines are for all readers, as their tables are.
- **Test.** `RolesTest.theErrorOfAQueryShowsItsValuesOnlyToItsAsker`.
