# Tomorrow's folder changed or refused tonight

**Found by** an independent tester (a model).

**How it showed.** While the last `day=` folder was empty, all years became the input, and an old key changed the order of invoices. A half-written file or a renamed column there refused the night.

**Cause.** Filters were found by binding on one file of the last folder, and any failure fell back on all folders.

**Fix.** Examples are taken from earlier folders too, in growing steps, until one is readable and binds. A passing fault of the store is thrown, and no longer widens the input.

**Test.** `FolderPruningTest.tomorrowsFolderHasNoSayWhileItIsEmptyHalfWrittenOrOfOtherColumns`.
