# Input without the sender's list

Three faults stay open: a CSV writer that stalls unseen, a stale copy whose corrected twin is on a machine that is down, and a flipped
bit in a file without checksums. In each, all that Reckon can see is a valid delivery of other rows, so no rule can tell.

| Option | Verdict |
|---|---|
| Wait longer, or take a majority of copies | Not exact. A stall can be of any length, and a majority can be stale. |
| Compare the two time units in a Parquet footer | It covers a few bits of a file. Not built. |
| Require `--expect` with checksums for every run that bills | Exact, but it refuses every such pipeline whose senders write no list. Not built. |
| Offer the list, and name the faults as known issues | Chosen. `KnownInputIssuesTest` and `DifferingCopiesTest` show each as expected to fail. |
