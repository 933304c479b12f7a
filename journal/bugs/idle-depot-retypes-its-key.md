# A depot that sent nothing turned tonight's codes into numbers

**Found by** an independent tester (a model), in 0.13.0.

**How it showed.** Yesterday had the folders `depot=7`, `007` and `TEST`, and tonight only `7`. Under a filter on the day, `depot = '007'` billed depot 7, a join with rates billed it twice, and `depot <> 'TEST'` failed on a cast.

**Cause.** A key below the filter's was typed by tonight's folders alone. Likewise a depot whose file had only a header had no say.

**Fix.** All folders with a file type the keys, as in DuckDB: see [the design](../choosing-folders.md).

**Tests.** `FolderPruningTest.aKeyHasTheTypeOfAllItsFoldersWhicheverAreRead` and the two below it; `LookAlikesTest.aDepotThatIsIdleTonightStillTypesItsKey`.

**Wrong guess.** Five earlier fixes took it for a bug that another day's `depot=K7` makes the key text. Their tests, and the case `folder-keys`, now expect DuckDB's types.
