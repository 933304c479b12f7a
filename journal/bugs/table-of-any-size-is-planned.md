# Nothing bounded the files of an Iceberg scan

- **Found by** an independent tester (a model), as a lead: a client's retries of an oversized plan may end one leader after another.
- **How it would show.** The ledger refuses a plan of over 128 MiB, but only after the leader has built it. If each commit adds a data file and a
  file of deletes to one partition, the lists of deletes grow with the square of the commits. This is from reading; no such table was built.
- **Fix.** `TableSnapshot` counts as it lists, and refuses a million data files or 20 million such pairs by name. A refusal is not retried.
- **Test.** `TableSnapshotTest`, with small limits.

## Tried on three real coordinators

The table had files of one row with paths of about 320 bytes, and the only worker had 1 GB. The code was that of 0.14.0. No coordinator ended in these tries.

| Files | Result |
|---|---|
| 1,010,000 | It is refused by name after 25 s, and the leader has 1.5 GB. |
| 990,000 | It fails after 54 s with an internal error, since a message passes 256 MiB. The leader has 2 GB, and the client does not retry. |
| 490,000 | It is admitted after five minutes, with 2 GB in the leader. The worker then runs out of heap and stops. |
| 220,000 | It is published after three minutes. |

The heaps kept their limit of 4 GB, but were told to grow slowly. Without that, a first try with 490,000 files was broken off when the cluster held 8 GB.

A scan was then refused beyond 64 million characters in its paths. That [refused sound scans, and was replaced](fixed-bound-refuses-large-scans.md).
