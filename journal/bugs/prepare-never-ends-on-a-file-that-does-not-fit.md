# `prepare` never ended on a file that does not fit a worker

- **Found by** an independent tester (a model), on 0.18.0.
- **How it showed.** One depot's file had texts that did not fit a worker of 400 MB. A run said so within seconds. `prepare` said for ever that the files waited for an idle worker, and stored none of that batch.
- **Cause.** `Preparation.scan` caught only `RuntimeException`. An `OutOfMemoryError` ended the thread without an answer, which the leader took for a lost worker, and so it dealt the same batch again.
- **Fix.** A lack of memory is a scan's failure like any other, as it is in a task. The file is tried alone, and named if it fails again.
- **Cost.** None. Another `Error`, or a lack of memory outside the scan, would still leave the request unanswered until the leader gives up on it.
- **Test.** `PreparingLimitsTest.aFileThatDoesNotFitAWorkerIsNamedAndTheOthersAreStored`.
