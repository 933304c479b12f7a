# `prepare` failed when its workers restarted

- **Found by** an independent tester (a model), on 0.18.0.
- **How it showed.** The only worker was killed while it read footers, and started again. `prepare` exited with 1, as for a bad file. A run in the same place waited.
- **Cause.** Only a run's admission waited out a failure for which waiting is enough (`Absence.willPass`). A pass handed it to the client.
- **Fix.** Such a pass answers with `held` and the reason in `waiting_for`, and the command prints that and asks again. That covers silent workers, no workers, a throttled store and a lack of room for files. A pass also takes workers that join while it goes on.
- **Cost.** On a cluster without workers, `prepare` now waits until it is stopped, where it failed after 30 s.
- **Test.** `PreparingLimitsTest.aPassWaitsForAWorkerThatRestarts`, and `DealingTest.aWorkerThatJoinsDuringAPassGetsFiles`.
