# The error of a failed query shows one of its values to every reader

- **Found by** an independent tester (a model).
- **How it showed.** An operator's query cast a customer's name to a number, over a file that no other token may read. A reader found the name in the error, in `status` and in the run's status, detail and record. Of a query that succeeded, no route showed a value.
- **Cause.** `Audience` guards rows and files. A run's error is the same text for whoever asks, and `RunViews` does not know the caller.
- **Fix.** None yet. Every view of a run would have to pass through `Audience`.
- **Tests.** `RolesTest.theErrorOfAQueryShowsItsValuesOnlyToItsAsker` is expected to fail.
