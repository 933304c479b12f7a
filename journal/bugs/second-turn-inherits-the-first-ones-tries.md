# A run's second turn inherited the failed tries of its first

- **Found by** an independent tester (a model), from reading.
- **How it would show.** A queued run meets a short outage as it is planned at its turn, starts, and loses the turn to a higher one. An hour later another short outage fails it at once. It was not reproduced on a cluster.
- **Cause.** `Replanning` kept a run's count of tries and the start of its hour for as long as the run was open.
- **Fix.** It keeps them only while the run is due to be planned.
- **Test.** `ReplanningTest` shows it by the count of tries, which is kept and forgotten together with the hour. It came in 0.15.0, and fails on the class as it was before the fix.
