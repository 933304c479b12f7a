# A first index adopted nothing beside a pipeline with equal table names

- **Found by** an independent tester (a model).
- **How it showed.** Once the east had its own index, the west's first indexed night billed its old rows again.
- **Cause.** One look-alike with another index emptied the list of adoptable runs, and an empty list counted as nothing lacking.
- **Fix.** No submission adopts. One common table name or series refuses the first use of an index until an operator has adopted or skipped
  the run ([the design](../named-adoption.md)).
- **Test.** `AdoptedNightsTest.aSkipNeedsNamesAndTouchesNoOtherRun` and `EditedPipelinesTest`
