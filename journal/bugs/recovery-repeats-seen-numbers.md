# A recovery gave out the numbers of a committed run again

**Found by** reading the manual, which admitted it. An independent tester (a model) showed it.

**How it showed.** A committed run waited behind another, and status showed its numbers. Most disks were lost, and after
`recover` the next night drew the same.

**Cause.** The warehouse heard of a run only when its turn to become visible came.

**Fix.** Every committed run gets its logbook entry at once, and is published in its turn. A recovery publishes, in their order,
all entered runs that it does not know and whose files are there; the others are `missing` and keep their numbers. Before, each
writer finished the entry before its own, which would have let a waiting run overtake. Status shows a committed run's numbers only once
the logbook has them. It waits up to 5 s for that, and then shows the run without them.

**Other places.** A second tester (a model) saw that the end of the series in status still counted the withheld numbers, and so did the
metrics and the page. Reading found three more: the answers to `series start` and to `recover`, a started series that the logbook
lacked, and a ledger that was fenced out. That one took another ledger's entries for the record of its own run, and showed numbers that the other
had published. `RecordedNumbers` now decides for all of them. A series ends before its first withheld number, and a ledger that is
not in step counts only its own entries. `HistoryCheck` holds every status to that, also before a recovery.

**Rejected.** A record outside the logbook is not fenced. An entry before the commit cannot tell a recovery whether the commit happened.

**Cost.** No write more, and no new format. While the warehouse takes no writes, a committed run's `series` is empty. A leader that cannot see the warehouse leaves out a series that has no run.

**Test.** `CustodyTest.runsThatWaitForTheirTurnOutlastTheLedger` and `.numbersThatAnotherLedgerHasRecordedAreNotShownAsThoseOfAStrandedRun`,
`WarehouseIdentityTest.numbersAreNotShownUntilTheLogbookHasThem`.
