# A cancelled join went on in every slot

- **Found by** an independent tester (a model).
- **How it showed.** After `cancel` of a join that multiplied rows, the workers looked idle, but the next run never started.
- **Cause.** An attempt looked for its cancellation only where rows entered or left a step. Between a join and an aggregate in Java, billions of rows passed neither.
- **Fix.** `Operators.open` looks at every batch of every operator, which is one volatile read. The leader still counts the slot as free at once; the worker holds the next task back until the old one has returned, which now takes one batch.
- **Test.** `KernelTest.aCancelledAttemptEndsBetweenTwoJavaOperators`
