# `prepare` never ended beside a small query every few seconds

- **Found by** an independent tester (a model), on 0.18.0.
- **How it showed.** A dashboard asked every two seconds. A packed file that took longer than that was begun again and again, and never prepared.
- **Cause.** A worker dropped what it was preparing at any task, to free the slots' memory.
- **Fix.** The tasks of a small run, which may also pass other runs in the lane, do not count. A preparation holds at most about a third of the heap, and the parts for kept blocks and broadcasts, which are 40% of it, are nearly empty in a small run. That is arithmetic, and was not tried at the limit.
- **Cost.** A small run shares the cores with the preparation. A stream of runs that are not small still holds a preparation up, as it is meant to.
- **Test.** `PreparingLimitsTest.aPassGoesOnBesideOneSmallTask`.
