# A repeat of a committed run was told to use another key

**Found by** the full CI of 0.13.0, on a machine with a load of 100 to 220.

**How it showed.** `CoordinatorFaultsTest.aCommitWhoseOutcomeIsUnknownSurvivesCancelAndCollection` holds a committed run with a file in the place of its folder, and destroys the leader.
This time the election took longer than the client's two seconds of patience, so the client submitted the key anew. It got exit 2 with "Move it away, or use another key", though the run
was committed and would appear as soon as the file was gone. A pipeline without an index that follows this advice is published twice.

**Cause.** Admission checks a key's place for every new ticket, also if the key's run is under way. On a quiet machine the client keeps its ticket, which is answered before that check.

**Fix.** What is in the place refuses only a key without such a run. A repeat attaches, and is told what the run waits for.

**Test.** That test now always submits the key anew while the file is there. It also removes the file if it fails: it had left it, and the class's ten other cases then waited four minutes each.

**A second assumption of the test.** With the fix, it failed once more on two busy cores. It destroys all workers too, and a new submission then gets exit 3, since it cannot be compared
with its key's run. That answer is true and in the manual. The test still demands that the run is published without any worker, and only then brings the workers back for its clients.
