# Of two `coordinator replace` at once, one failed

**Found by** an independent tester (a model), as a lead.

**How it showed.** One command waited for its newcomer while another replaced a second member. The first then ended with `NOPROGRESS`.

**Cause.** It had worked out the new members before it waited, so it proposed to undo the other. Had the other's former member been running, that could have succeeded.

**Fix.** Swaps go one at a time, and each works out the members at its turn.

**Test.** `RestartTest.replacementThatWaitsForItsNewcomerDoesNotUndoAnother`.
