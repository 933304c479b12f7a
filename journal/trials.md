# Trials

## The problem

The only way to try a changed pipeline on the cluster was to publish it, which used up invoice numbers. The danger of any other way is a file with invoice 1042 that later means another invoice.

## Decisions

Each was taken by reasoning, and only the chosen one was built.

| Question | Chosen | Rejected |
|---|---|---|
| Is it in the ledger? | Yes, as a run under a key of its own, which ends as `TRIED`. It then survives a leader, and can be watched and cancelled like any other. | A run that only the leader knows needs a second path through the scheduler's host, and nobody would collect its files. |
| Where is its output? | In its own staging. Workers may write there already, no reader of the warehouse looks there, and forgetting the trial makes the usual collection delete it. | A second warehouse beside the first needs new permissions on S3, and a collector. |
| When is it laid out? | Before the ledger calls it tried, so that is never said of a trial without output. | After it, as for a publication, the ledger would have to hold the list of files. |
| How long? | A day, and only the latest 32. | With time alone, a build server that tries every commit fills the disk that tonight needs. |
| Does it wait? | Only for committed runs that it reads to become visible. Nobody waits for it, but `retire` and `index forget` spare what it is reading. | With a turn it would hold up the night. |
| What does `--key` mean? | Only which paths would find its tables. | Treating a published key as `--replaces` guesses, and would hide a second bill. |

The run's id ends in `trial_numbers_not_real`, which puts those words into every path. The files' contents are those of a real run, so that they can be compared. A note in each footer says it too, since a copy may get another name. A further column would have kept a trial from being compared, or read by the tools that it is meant to test.

Its record for `show` lies in its staging, so it expires with the tables, and a trial still writes nothing to the warehouse.

**A trial must not adopt.** The first real run of a pipeline with a new index builds the claims of its earlier runs, at admission. Done for a trial, that would have made the ledger refuse the
unchanged pipeline that night, since it lacks the index. So a trial is not compared with those runs, and says so.

A failed trial is not listed among the refused submissions or in the metrics of runs, on which alerts are set.

**Tests.** `TrialsAndPrioritiesTest` on real processes, `PrioritiesTest` in the ledger and in the simulator, and `DryRuns` in the fault harness, which compares each trial's rows with stock DuckDB's.
