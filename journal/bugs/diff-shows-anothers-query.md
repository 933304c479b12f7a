# `diff` showed the rows of another token's query

- **Found by** an independent tester (a model).
- **How it showed.** An analyst was refused an operator's query, but compared it with a query of its own and got its rows. The project's readers then got them from the list of comparisons.
- **Cause.** Only the routes of queries knew that a query is its asker's. A comparison took any trial.
- **Fix.** `Audience` is the one place that says who may see a run's rows, and the routes of queries, comparisons and outputs ask it. Every reader may see a comparison, so no query is compared, not even by its asker.
- **Cost.** To compare two results, write them as trials. A comparison of a query from before the upgrade stays listed until it expires, after a day at most.
- **Tests.** `RolesTest.aQuerysRowsAreForItsAskerByEveryRoute`.
