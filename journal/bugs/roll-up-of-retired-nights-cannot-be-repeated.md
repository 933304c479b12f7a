# Repeating a roll-up whose nights were all retired gave exit code 3 for good

**Found by** an independent tester (a model).

**Cause.** A repeat is bound before it is compared, and a path without files has no columns. That was taken for a passing trouble, so a scheduler asked for ever.

**Fix.** If binding fails, a path of the published run has only retired runs left, and the SQL, variables and zone are the same, the repeat gets its run. One that
also read input files is refused with exit code 2 and sent to `output`: only binding tells which files its paths match now, and attaching could hide a change.

**Test.** `EarlierRunsTest.aRollUpWhoseOnlyNightIsRetiredCanBeRepeated`.

**Still open.** That test marks the refusal as expected to fail. A fix has to keep the columns of retired tables, or the paths and pruned folders of each
source, which are both new stored formats. It was not built, since no row is lost and `output` gives the result.
