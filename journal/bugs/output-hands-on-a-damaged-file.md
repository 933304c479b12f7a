# `output` handed on a file with a flipped bit

**Who found it.** An independent tester (a model), who compared the promises of 0.9.0 with the later code.

**How it showed.** A bit flipped in a published file, which kept its size and time. `output` and a repeat of the key exited with 0.

**Cause.** A speed change after 0.9.0 compared only sizes and versions, and left the bytes to `output --verify`. No release had it.

**Fix.** Both read every byte again, and `--verify` and the stored hash of versions are gone. The workers read. Going back to them alone would have made `output` fail while no worker is up, which 0.9.0 did not, so the leader reads if they cannot. The cost is that of 0.9.0 again: `output` takes time in proportion to the run. The ledger gets an entry only if the verdict changes.

**Test.** `DamagedOutputTest`, and `CustodyOnEachStoreTest` for a cluster without workers.
