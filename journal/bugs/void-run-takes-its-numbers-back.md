# A void run took its numbers back after a restore

**Found by** an independent tester (a model).

**How it showed.** A backup copied the logbook while night 2 was stuck with the numbers 2 to 4, and the runs' folders after it was void and night 3 had published number 2. The ledger was lost.
The recovery left night 2 committed, and the second `void` said that it keeps 2 to 4. The series went 1, 2, 5.

**Cause.** A run that never appeared keeps its numbers if the series has moved over them. Here another run had moved it.

**Fix.** It keeps none if a published run has drawn one of them, which shows that they were returned.

**Test.** `CustodyOnEachStoreTest.aVoidRunDoesNotTakeItsNumbersBackWhenABackupLacksItsEntry`, which failed before.
