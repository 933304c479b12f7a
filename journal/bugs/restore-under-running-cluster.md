# A backup restored under a running cluster repeated invoice numbers

**Found by** an independent tester (a model), who also found that another cluster's run in a key's place was admitted over.

**How it showed.** A backup was copied into the warehouse of coordinators that were up. Status saw nothing, and the next
night drew numbers that the restored runs had. A foreign run under the submitted key blocked it after its commit, and
`recover` then put the foreign run in the committed one's place.

**Cause.** A leader in step only asked whether a file with its last entry's name existed and none with the next. The audit
read every manifest, and threw away those that the ledger did not know.

**Fix.** Each look compares the identity and the last entry's nonce. Before an admission and before a commit the leader also
lists the warehouse, and reads the manifests of keys that it does not know. The audit is a whole survey. A ledger without runs, or
one whose own logbook is still there, can `recover` into the restored warehouse, and learns from both logbooks. A committed
run keeps its key whatever lies in its place; only the stranger's numbers are skipped.

**Cost.** One more small read for each look, and one listing (a request for each 1,000 runs) at admission and at the commit.
A restore that is still copying while a run commits can still come too late, so the runbook says to restore first.

**Test.** `CustodyTest.backupThatIsRestoredUnderANewCluster...`, `.laterBackupOverARebuiltLedgersEntryIsNoticed`, `.foreignRunStopsAdmission...`.
