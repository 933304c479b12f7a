# A skipped pattern excused a later night of the pipeline itself

- **Found by** an independent tester (a model).
- **How it showed.** January was adopted by `night-01-*`, and its one retired night skipped by the same pattern. A late night of January then ran without the index, and February billed its shipment again.
- **Cause.** A pattern covers later runs only if it matches none of the index's own. Only runs that declared the index counted as such.
- **Fix.** Adopted runs count too, as they already did for the advised pattern.
- **Test.** `IndexRulesTest.aPatternOfAdoptedNightsExcusesNoLaterOne`
