# A night with an excluded file could not get its claims back

**Found by** an independent tester (a model).

**How it showed.** After a restore, `index adopt --input` refused a night that had run with `--exclude`, also with `--unverified`. Every later night then failed for its lost claims.

**Cause.** The exclusions were only in the run's record of its input, which the restore had lost with the claims.

**Fix.** The ledger keeps them with the night. For nights of earlier releases `index adopt` takes `--exclude`.

**Cost.** A field in the ledger's format 10 and in manifests, left out when empty.

**Test.** `RebuiltClaimsTest`.
