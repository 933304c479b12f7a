# A night under a misspelt index was billed again once the name was mended

- **Found by** an independent tester (a model).
- **How it showed.** The operator had skipped the night before it, and no command had named this one.
- **Cause.** A run with an index of its own passed as another pipeline's.
- **Fix.** A run with just the pipeline's tables and series refuses it, if its index has the same columns. Twin regions pay one more skip for that.
- **Test.** `IndexRulesTest.aNightUnderAMisspeltIndexIsNamedOnceThatIsMended`
