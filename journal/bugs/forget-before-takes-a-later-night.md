# `index forget --before` could forget a later night

- **Found by** an independent tester (a model).
- **How it showed.** Read in the code: a night of higher priority that had passed the named run counted as before it.
- **Cause.** The command followed the order of the commits alone.
- **Fix.** A run must also have been admitted no later than the named one.
- **Test.** `IndexRulesTest.aRunThatWasPassedComesAfterTheHigherOneAlsoInARebuiltLedger`
