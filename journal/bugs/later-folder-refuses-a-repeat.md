# Another day's folder refused the repeat of a published night

**Found by** an independent tester (a model), in the new [typing of keys](../choosing-folders.md), before any release.

**How it showed.** A night ordered its invoices by `depot`. The next day brought `depot=TEST`, and a repeat of the published key was refused for ordering numbers as text.

**Cause.** That check looked at all folders, also for a run that had passed it long ago.

**Fix.** A key that has a run is spared it. Its files are still compared.

**Test.** `LookAlikesTest.aLaterFolderOfAWordStopsOnlyNewNights`.
