# Each new leader gave a hopeless run another hour

**Found by** a reviewer (a model), from the code.

**How it showed.** In the simulator, a run without workers was still open after 4,000 s if the leader was killed at 3,000 s.

**Cause.** The time of the last progress was only in the leader's memory.

**Fix.** `NotedStandstills` puts it into the ledger once a run has stood still for 90 s. See [patience](../one-patience.md).

**Test.** `StandstillTest`, which was an expected failure.
