# A new run could inherit a failed run's time and snapshots

**Found by** a review of release 0.9.0 (by a model).

**How it showed.** By reading only. A repeat is planned with the `now()` and snapshots of its run. If that run failed just then, the plan started a new run.

**Cause.** The check came before the entry, and not in it.

**Fix.** `Submit` names the run that it repeats. If that has failed, the answer is 503, and the next try is planned afresh.

**Test.** `TicketsTest.thePlanOfARepeatStartsNoNewRun`.
