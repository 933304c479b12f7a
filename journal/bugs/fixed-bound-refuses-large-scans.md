# A fixed bound on paths refused Iceberg scans that 0.14.0 finished

- **Found by** a developer (a model), from a suspicion that was then measured. It was never in a release.
- **How it showed.** 0.14.0 counts a table of 300,000 files with paths of 320 characters on one worker of 3 GB. That is 96 million characters, and [the new bound](table-of-any-size-is-planned.md) was 64 million.
- **Cause.** What gives out is the workers' heap, and the bound did not know it. A worker keeps a note of each file that it has read, and packs those into its reports.
- **Fix.** `TableRoom` refuses a run whose paths, with 100 bytes more for each, take over a quarter of all workers' heaps. The fixed bound is now 270 million characters, at which 0.14.0 failed on any cluster, since a message passed 256 MiB.
  That message was a share of the survey: each named all files of the scan beside its own. It no longer does.
- **A wrong guess.** We took those shares for what had filled the worker's heap. Without them, 490,000 files still ended a worker of 1 GB as it packed a report.
- **Cost.** A run that is planned while most workers are away is judged by those that are there. Just above the bound lie scans that one small worker might have finished.
- **What stays.** If all other workers are lost during such a run, the last one has to hold all notes. A glob of as many plain files is not bounded in this way, and was not tried.
- **Tests.** `TableRoomTest`, `SpreadSiteTest.aShareOfATableNamesOnlyItsOwnFiles`, and `TableSnapshotTest.fewerFilesAreAllowedIfTheirPathsAreLong`.

Each row is one run on four cores that other tests shared, with files of one row and paths of 320 characters. The sums were checked.

| Code | Files | The only worker | Result |
|---|---|---|---|
| 0.14.0 | 300,000 | 3 GB | Published after 165 s, of which the survey took 133 s |
| 0.14.0 | 300,000, just above the bound | 870 MiB | It had not ended when it was broken off after seven minutes |
| With small shares | 300,000, just below the bound | 890 MiB | Published after 73 s, of which the survey took 33 s |
| With small shares, and no bound | 490,000 | 1 GB | The worker stops |
| With small shares | 830,000, just below the fixed bound | 3 GB | Published after 487 s. The leader took 4 GB, and its pauses cost it its term. No node ended. |
