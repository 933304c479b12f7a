# New coordinators started at 1 in a half-restored warehouse

**Found by** a second reading (by a model) of [the proof for an unmounted warehouse](init-on-an-unmounted-warehouse.md), which did not cover it. It was then shown on real processes.

**How it showed.** A restore had copied Monday's table, and not yet its manifest. Coordinators from `init`, with new credentials, published Tuesday with Monday's numbers.

**Cause.** A place counted as empty if it had neither a manifest nor a logbook with its identity. A copy in the order of names brings `.reckon/account-*` and the claims before either.

**Fix.** Before it founds a warehouse, a ledger looks for traces of runs: a table's part in a folder, a run's prefix on S3, or any record beyond the identity and the probes.
If it finds one it founds none, and notes that as it does for another ledger's warehouse. The way on is `recover` once the restore has ended, or `--accept-loss`.

**Weighed.** Refusing every place that is not empty would also stop a first installation beside a README or someone's exports. The identity alone cannot count, since a founding that was
cut short leaves the same file.

**Cost.** One or two listings, once in a cluster's life. No format changes.

**Test.** `CustodyOnEachStoreTest.aNewLedgerFoundsNoWarehouseWhereARestoreHasBegun`, and `.butItDoesBesideStrayFiles...` for the other direction.
