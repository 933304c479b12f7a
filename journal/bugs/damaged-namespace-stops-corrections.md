# A damaged namespace stopped every correction

**Found by** an independent tester (a model), by reading.

**How it showed.** With one file in `.reckon/namespaces/` damaged, every `run --replaces` failed, whatever its key.

**Cause.** A correction's key is compared with the pattern of each namespace, and one that could not be read failed the comparison.

**Fix.** A damaged namespace serves nothing, so it is left out. Once it is restored or created again, the catalog makes the same comparison at each read.

**Test.** `WarehouseIdentityTest.aRestoreThatLosesANamespace...`.
