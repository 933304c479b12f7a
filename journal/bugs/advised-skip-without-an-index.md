# A replacement without any index was advised a command that fails

- **Found by** an independent tester (a model).
- **How it showed.** `index adopt --skip` refuses a file that declares no index.
- **Cause.** The advice did not look at the pipeline.
- **Fix.** Such a pipeline is told to keep an index. Allowing the skip would have excused every pipeline without one.
- **Test.** `IndexRulesTest.aReplacementWithoutAnyIndexIsNotAdvisedToSkip`
