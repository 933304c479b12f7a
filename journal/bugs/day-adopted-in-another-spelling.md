# An upgrade adopted a day in another spelling

- **Found by** an independent tester (a model).
- **How it showed.** A night of `2027/01/04` was claimed as `2027-01-04`, and billed again.
- **Cause.** The hash that should confirm the text is the same for all spellings of a day.
- **Fix.** For a run of a release without indexes, a recorded day gives only keys of type DATE. Text needs the old input and `--set`.
- **Test.** `VariablesTest.aVariableIsRecoveredOnlyIfItsHashConfirmsIt`
