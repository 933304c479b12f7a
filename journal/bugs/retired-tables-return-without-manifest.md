# Restored tables of a retired run stayed

**Found by** an independent tester (a model).

**How it showed.** They came back without `_run.json`, and `retire` exited with 0 beside them.

**Cause.** The audit went by manifests alone.

**Fix.** It also looks into each retired run's place.

**Test.** `RestoresTest.theTablesOfARetiredRun...`.
