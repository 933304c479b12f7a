# A cancelled task that hung without computing kept its slot

**Found by** a developer (a model), from the code.

**How it showed.** It was not shown on real processes, which would take a mount that hangs.

**Cause.** Only processor time made a task of an ended run count as stuck.

**Fix.** So does a minute on the clock. The worker then [starts again](cancelled-task-keeps-its-slot.md) under the same conditions.

**Test.** `StuckTasksTest.aTaskThatHangsWithoutComputingIsStuckAfterAMinute`
