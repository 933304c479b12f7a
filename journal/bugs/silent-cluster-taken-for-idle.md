# A user's own cluster was stopped in the middle of a run

**Found by** a reviewer (a model), by reading.

**How it showed.** The last command to leave the cluster asks once whether a run goes on. If no leader answered within about a second, as under load
or in an election, it stopped the cluster. The run went on only with the next command, perhaps past its deadline.

**Cause.** A status without an answer has no runs, and all of none have ended.

**Fix.** If a majority of the coordinators is running and none waits for an operator, it asks for 20 s more. Without an answer it leaves the cluster running.

**Test.** `LocalClusterGuardsTest.aClusterThatDoesNotAnswerIsNotTakenForIdle`.
