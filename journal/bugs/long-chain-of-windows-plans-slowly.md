# Planning 1,990 views of windows took over 50 s

- **Found by** the developer (a model) who [bounded planning](../bounded-planning.md).
- **Cause.** Before each merge, `StageCutter` asked whether a third stage lies between two groups, and searched backwards through all earlier stages. That was two thirds of a profile of 1,000 views.
- **Fix.** It searches forwards from the earlier group, where little has been added yet. The answer is the same.
- **Test.** `LongListsTest.aChainOfViewsOnSeveralTasksIsCutIntoStagesInLinearTime`

In one run each on a busy machine, 1,000 views took 17 s before, and 1,990 now take 11 s. Half of what is left is the pricing of edges, which is still quadratic.

The test's measure was itself unsound. It read the bytes allocated by all threads just as the planning thread ended, and once got a growth of 79,827. It now reads that thread's own count, with the same limits.
