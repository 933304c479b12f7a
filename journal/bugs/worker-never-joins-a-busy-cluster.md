# A new worker stayed out while runs were published

An independent tester (a model) found it. Its store took 0.15 s for each request, and it joined only when the runs stopped.

**Cause.** A look at the warehouse was thrown away if the leader's mark had moved meanwhile, and each publication moves it.

**Fix.** A look that succeeds clears the worker for that warehouse and epoch. It then looks again, as a cleared worker does.

**Cost.** None.

**Test.** `WorkerGateTest`.
