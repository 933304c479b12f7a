# `recover` passed over a missing entry, and a night was billed again

**Found by** an independent tester (a model).

**How it showed.** A backup lacked one entry in the middle of the logbook, which held an adoption. `recover` exited with 0.

**Cause.** Nothing checked that the entries' numbers follow each other.

**Fix.** A hole stops admissions and `recover` until the entry is back or `--accept-loss` is given. The takeover's entry lists the holes that it gave up, so they are asked about once. This also stops most recoveries from a restore that is still copying.

**Wrong guess.** Looking only at the last epoch needed no new field, but a later backup can lose an older entry.

**Second find.** Another tester (a model) cut off the logbook's end, and kept the later manifests. A run of the last entry's ledger that no entry names now stops `recover` too (`RestoresTest.aRestoreWhoseLogbookEnds...`).

**Cost.** Logbook format 5. A hole that an earlier release passed over needs `--accept-loss` at the next recovery of a lost ledger.

**Test.** `CustodyOnEachStoreTest.aRecoveryWaitsForARestore...`.
