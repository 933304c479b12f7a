# `output` listed a trial's lost file

**Who found it.** An independent tester (a model).

**How it showed.** A file of a trial was deleted, and `output` printed it with exit 0.

**Cause.** `output` of a trial read its list of files and nothing else.

**Fix.** A trial's files are read like those of a published run.

**Test.** `DifferencesTest.outputHandsOnNoTrialThatHasLostOrChangedAFile`.
