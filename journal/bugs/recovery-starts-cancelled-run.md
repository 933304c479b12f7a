# A recovery started a cancelled run again, and published it

**Found by** an independent tester (a model).

**Cause.** The surviving log ended while the run was open. A cancellation leaves nothing in the warehouse, and open runs failed only if the warehouse was ahead.

**Fix.** A ledger whose id has changed since its last entry was forced, and may have lost how runs ended. It is not in step until the recovery has
learnt the committed runs and has failed the open ones. Failing them as the id changes was rejected: one of them may have been committed.
So that no id changes without an operator, a member that receives the new id in a snapshot no longer counts itself as forced.

If every folder is rolled back at once, no recovery is forced. [The warehouse's record of the cancellation](recovery-publishes-cancelled-run.md) tells then.

**Test.** `CustodyTest.openRunDoesNotGoOnAfterARecoveryThatMayHaveLostItsEnd`.
