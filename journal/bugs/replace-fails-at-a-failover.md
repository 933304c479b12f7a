# `coordinator replace` exited with 1 when the leader changed

**Found by** an independent tester (a model).

**How it showed.** The leader was paused while it waited for the new member.

**Cause.** Ratis's refusal became an ordinary failure, which clients do not repeat.

**Fix.** A failure counts only if this coordinator still leads in the same term. Otherwise the client is sent on.

**Test.** `RepairTest.aReplacementGoesOnAtTheNextLeader`.
