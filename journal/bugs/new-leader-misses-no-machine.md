# A new leader refused a run whose input machine had left before its election

**Found by** a reviewer (a model), from the code.

**How it showed.** The run was refused at once for too few files, where the old leader would have waited.

**Cause.** A leader knew only the machines of its own term.

**Fix.** `KnownMachines` keeps the machines of the last day in the ledger. That costs an entry when a new machine joins, and one an hour.

**Test.** `PassingFaultsTest.aNewLeaderWaitsForAnInputMachineThatLeftBeforeItsElection`, which was an expected failure.

**Cost.** For a day after a cluster has shrunk, a submission that really lacks a file waits instead of being refused. A restart used to end that.
