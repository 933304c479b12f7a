# Runs were called missing while the warehouse was only unmounted

**Found by** an independent tester (a model).

**How it showed.** The mount dropped under a running cluster. `status` called every run `missing`, and advised `retire --forget`, which would have deleted it once the mount was back.

**Cause.** The comparison of manifests, the look for files and the check of bytes each took an empty place for news of a run. The last wrote that into the ledger.

**Fix.** Each keeps such a finding only if the warehouse's identity is there afterwards. Hiding `missing` whenever the warehouse has a problem was weighed, but an older copy really lacks
its later runs, and a damaged run would have looked sound.

**Test.** `CustodyOnEachStoreTest.noRunIsMissingFromAnUnmountedWarehouse...`.
