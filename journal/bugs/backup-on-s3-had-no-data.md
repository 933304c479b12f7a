# A backup by the changelog's words had no data on S3

**Found by** an independent tester (a model).

**How it showed.** The upgrade's steps and the restore's said to copy "the warehouse". On S3 that address has only manifests, and `recover` led to `--accept-loss`.

**Cause.** One page named `PREFIX.data/`. With a ledger that had survived, the refusal called the warehouse empty.

**Fix.** Every passage that asks for a copy names both prefixes. A warehouse with manifests and no logbook is refused with the address that it lacks, with or without its ledger.

**Test.** `PartialBackupsTest`.
