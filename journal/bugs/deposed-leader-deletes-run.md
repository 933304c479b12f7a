# A deposed leader's late work deleted or broke a published run

**Found by** an independent tester (a model). The late manifest, the partial folder and the false advice to recover were known from earlier trials.

**How it showed.** On S3 an old leader's `void` woke after its successor's entry, and deleted the run that was being published.
An old leader's late manifest named files that had been lost, and the run that was made again was never named.

**Cause.** The logbook fenced ledgers and not terms: any leader adopted any entry of its ledger. And any manifest of a run counted as its publication.

**Fix.** A leader reads the logbook's end, then commits an entry in its own term, and only then believes what it read. It acts on a
run only after a logbook entry of its own, so its successor's first entry stops it. That also ends the false advice. A run counts as
visible only with all files that its manifest names; otherwise the publisher replaces the manifest, or in a folder the partial run.

**Left.** A write that is already on its way cannot be recalled. It shows direct readers a manifest without files until the run is
made again, or for a void or retired run until the next audit, some seconds later. Only a manifest that stays in the key's place for
good could stop it, and readers take any manifest for a run.

**Cost.** One log entry for each survey, and one more logbook entry for a run that a new leader finishes.

**Test.** `CustodyTest.deposedLeaderCannotMakeItsSuccessorsRunVoid`, `S3WarehouseTest.lateManifestThatNamesLostFiles...`,
`FolderWarehouseTest.partialRunOfAPublisherThatDied...`.
