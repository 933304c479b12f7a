# A pipeline's own error passed for a refusal

An independent tester (a model) found it. `error('Unique index of the ERP would break')` gave exit 2 and no table's name.

**Cause.** DuckDB passes on only an error's text, and an index's check was known by its first words.

**Fix.** The checks that Reckon writes open their errors with a mark of control characters. Any other error gets its step's name in front, so the ledger never takes it for a violation. The step's name alone would not do, since a view can be computed inside a check's step.
The ledger still tells a violation by the start of the message, which only Reckon now writes.

**Cost.** None.

**Test.** `DifferencesTest.aPipelinesOwnErrorIsAFailureWhateverItsWords`.
