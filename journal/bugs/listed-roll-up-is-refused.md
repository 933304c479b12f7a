# A roll-up of listed nights was refused behind an open one

- **Found by** an independent tester (a model).
- **How it showed.** It was called misspelt, with exit 2, while its second night was still queued.
- **Cause.** A path was awaited only if its whole reader had no file.
- **Fix.** The path that would be refused is awaited too.
- **Test.** `EarlierRunsTest.aRollUpOfListedNightsWaitsForTheOpenOne`
