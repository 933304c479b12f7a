# A new leader let a draining worker go with its output

**Found by** an independent tester (a model), as a lead.

**How it showed.** In the simulator, a tenth of the work was done again when the take-over was slow.

**Cause.** Only runs that had been taken over were asked whether they need the worker.

**Fix.** A worker also stays while it holds a run that awaits its take-over.

**Test.** `DrainTest.aWorkerStaysForARunThatTheNewLeaderHasNotTakenOverYet`

The same lead said that an heir is chosen without regard to zones. That is so, and can cost a rerun if a zone then fails. It was left.
