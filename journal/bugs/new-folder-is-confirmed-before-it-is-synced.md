# A delivery into a new folder was confirmed before it was synced

- **Found by** an independent tester (a model).
- **How it showed.** A trace showed that the names of `outbox` and `outbox/2027` were never synced, nor that of a client's folder of notes.
- **Cause.** Only the innermost folder was.
- **Fix.** `Lasting.syncUpwards` syncs each folder above that the process could have made.
- **Test.** `PlaceTest.theNamesOfNewFoldersAreSynced` records the calls. The notes use the same method, and have no test of their own.
