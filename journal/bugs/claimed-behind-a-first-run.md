# `claimed` was refused while its index's first run was open

- **Found by** an independent tester (a model).
- **How it showed.** A report that was submitted beside the first night ended with exit 2.
- **Cause.** The index's columns are known only from its first commit on.
- **Fix.** The reader waits without a plan, as the reader of a first table does.
- **Test.** `IndexUpkeepTest.aReaderOfClaimsWaitsForTheIndexsFirstRun`
