# Nothing bounded the files of an Iceberg scan

- **Found by** an independent tester (a model), as a lead: a client's retries of an oversized plan may end one leader after another.
- **How it would show.** The ledger refuses a plan of over 128 MiB, but only after the leader has built it. If each commit adds a data file and a
  file of deletes to one partition, the lists of deletes grow with the square of the commits. This is from reading; no such table was built.
- **Fix.** `TableSnapshot` counts as it lists, and refuses a million data files or 20 million such pairs by name. A refusal is not retried.
- **Test.** `TableSnapshotTest`, with small limits.
