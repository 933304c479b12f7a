# A night of 0.9.0 that read one day among many folders could not be adopted

- **Found by** an independent tester (a model).
- **How it showed.** `index adopt --input` called the night's untouched input another one, also with `--unverified`.
- **Cause.** 0.9.0 pinned all days' files, and later releases rule the other days out. A repeat recalls its run's files, but an adoption runs under another key.
- **Fix.** A rebuild recalls the night's files, as it does [its snapshots](rebuild-scans-a-later-snapshot.md).
- **Test.** `IndexUpkeepTest.aNightIsRebuiltThoughItPinnedFoldersThatItsFilterNowRulesOut`
- **Cost.** None.
