# A killed delivery left a second copy in the outbox

- **Found by** an independent tester (a model).
- **How it showed.** After a kill just before the rename and a repeat, `outbox/**/*.csv` had invoices twice.
- **Cause.** The sweep did not enter folders, but deleted the lock, without which no later sweep took the draft. A process that was ended by SIGTERM deleted its lock too.
- **Fix.** `OwnedFolder` deletes whole trees, and the lock only once nothing else is left. A repeat that has nothing to write sweeps as well.
- **Test.** `PlaceTest.aKilledAttemptsNamedFilesAreSweptAlsoByARepeat` and `OwnedFolderTest`.
