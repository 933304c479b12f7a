# A repeat said "already delivered" of rows that were gone

- **Found by** an independent tester (a model).
- **How it showed.** A lake's table was rolled back, or PostgreSQL's was dropped. The repeat exited 0 and added nothing.
- **Cause.** The record was believed without a look at the table.
- **Fix.** A repeat fails if none of the rows is there, and names the record to remove. In a lake it also fails if the line of snapshots passes the delivery by, for which the record has gained a sequence number. If only some rows are gone, it says so in a note.
- **Cost.** A repeat also fails after a receiver has taken all rows out on purpose. The two cannot be told apart.
- **Test.** `PostgresRecordsTest.aRepeatDoesNotVouchForRowsThatAreGone` and `LakeTargetTest.aRollbackIsNoticedAndTheWayOnDeliversAgain`.
