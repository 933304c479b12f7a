# An index that was put back missed the nights between

- **Found by** an independent tester (a model).
- **How it showed.** Those nights were billed again, and no listing showed them.
- **Cause.** The exception that let the pipeline go on without the index also excused its runs for good.
- **Fix.** A run that has another index of the pipeline and lacks this one refuses it. `index list` shows every look-alike without claims.
- **Test.** `IndexRulesTest.anIndexThatIsPutBackNeedsTheNightsBetween`
