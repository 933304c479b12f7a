# Killed and drained nodes left files behind

**Found by** a reviewer (a model), from the code, and an independent tester (a model), as a lead.

**How it showed.** `reckon-input-*` stayed in the temporary folder for good, and a drained worker kept its scratch until its next start.

**Cause.** Only an orderly exit deleted them, and a drained worker halts in order to exit with 0.

**Fix.** A process holds a lock in its folder. Every node deletes the folders whose lock is free when it starts. A drained worker deletes both folders itself.

**Test.** `OwnedFolderTest` and `WorkerFaultsTest.aWorkerThatGetsSigtermMidRunExitsWithZero`

Folders of earlier releases have no lock, and stay.
