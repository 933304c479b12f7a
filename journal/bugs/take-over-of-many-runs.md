# A new leader asked for one whole inventory for each open run

**Found by** a developer (a model), with 256 open runs under kills.

**How it showed.** After the leader was killed, the workers ran out of heap while they packed messages, and the leadership was handed over three times.

**Cause.** Each run that was taken over opened a new session with every worker. Each session begins with an inventory of all runs, and drops the answers that
are under way for the other runs.

**Fix.** The scheduler collects the shapes of all runs that it has asked for, and takes them over at once. Invitations of one moment count as one.

**Test.** `ManyRunsTest.aNewLeaderTakesAllRunsOverWithAFewInventories`, which counted 121 inventories of two workers before the fix.
