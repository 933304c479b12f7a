# A finished run failed if it had an empty table and the warehouse was away for a moment

- **Found by** an independent tester (a model).
- **How it showed.** With the warehouse read-only for two seconds after the last task, a run with an empty table of rejects failed. Without that table it waited.
- **Cause.** The leader writes the file of an empty table itself, and tried once.
- **Fix.** It waits for up to 90 s, as for the other reads and writes before a commit, and logs the first failure.
- **Test.** `EmptyTableTest`
