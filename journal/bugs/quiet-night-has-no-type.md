# A column without a value tonight became an INTEGER

**Found by** an independent tester (a model).

**How it showed.** pandas writes a column of `None` without a type. Under a filter on the day, `promo = 'X10'` then failed on a cast. A plain `SELECT` published an INTEGER, and the catalog refused the table.

**Cause.** Such a column takes the other files' type, and those lay in folders that were ruled out.

**Fix.** If the chosen files give a column that is read no type, the footers of all folders lend it one, if they agree. Unreadable files are passed over.

**Test.** `FolderPruningTest.aColumnWithoutATypeTonightHasThatOfOtherFolders`.

**Not chosen.** Making all folders the input is shorter, but lets tomorrow's half-written file refuse a holiday.

**Cost.** Such a night reads every footer of the source, as each night did in 0.9.0.
