# Adopting a committed run that was not visible gave an internal error

- **Found by** an independent tester (a model).
- **How it showed.** `index adopt` of a stuck correction answered `NoSuchElementException`.
- **Cause.** The check of its count of keys looked for it only among the visible runs.
- **Fix.** It asks the ledger.
- **Test.** None in the suites. The tester's script showed the error before the fix, and the adoption after it.
