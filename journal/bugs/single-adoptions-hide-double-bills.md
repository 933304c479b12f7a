# Adopting runs one by one hid old double bills

- **Found by** an independent tester (a model).
- **How it showed.** Two nights had billed one id. Adopted in two commands, they gave no warning.
- **Cause.** Only the runs of one batch were compared.
- **Fix.** An adoption is joined with all standing claims that can be read. The ledger stores the count, and `index list` shows it.
- **Test.** `IndexCommandsTest.publishedKeysAreAdoptedByNameAndOldDuplicatesStayListed`
