# A first index that came with a new table adopted nothing

- **Found by** an independent tester (a model).
- **How it showed.** All old nights could be billed again, with exit 0.
- **Cause.** A pipeline without numbers knew its earlier runs only by an equal set of tables.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `IndexUpkeepTest.theAdvisedCommandWorksAsPrinted`
