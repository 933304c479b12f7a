# `cluster start` called a cluster ready that was not the one asked for

**Found by** an independent tester (a model).

**How it showed.** It printed a new `--worker-memory` while the running workers kept theirs, and said "Ready" over nodes of an older release.

**Cause.** It stored the size, and started only the nodes that were down.

**Fix.** A worker whose command line has other options is restarted, which costs a run only time. A running coordinator of another release is
refused, since an upgrade should wait for open runs.

**Test.** `LocalClusterGuardsTest.startAppliesANewSizeToRunningWorkers`, `.startRefusesRunningNodesOfAnotherRelease`.
