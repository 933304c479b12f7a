# `reject_errors` let one pipeline replace another's run

- **Found by** an independent tester (a model).
- **How it showed.** A mistyped `--replaces` dropped a night of usage from its month.
- **Cause.** The table that Reckon adds counted as a table in common.
- **Fix.** It is left out wherever tables tell pipelines apart.
- **Test.** `IndexRulesTest.aTableOfRejectsMakesNoPipelinesAlike`
