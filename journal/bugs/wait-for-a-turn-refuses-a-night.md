# Nights that waited ten minutes for a turn of planning were refused

An independent tester (a model) found it. Of 120 nights that waited for workers, a third failed hours before their deadlines.

**Cause.** The end of that wait had no `Absence` as its cause, so it was recorded as the run's failure.

**Fix.** It has one, so the night is held until its deadline. So does the wait for room for files.

**Cost.** A held request goes to the back of the queue.

**Test.** `PlanningTurnsTest.aRequestThatGetsNoTurnIsHeldAndNotRefused`.
