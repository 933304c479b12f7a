# `output` listed a trial's lost file

**Who found it.** An independent tester (a model).

**How it showed.** A file of a trial was deleted, and `output` printed it with exit 0.

**Cause.** `output` of a trial read its list of files and nothing else.

**Fix.** The leader reads a trial's files whole. My first try had the workers read them as files of the warehouse, and refused every trial in a folder, since the staging lies beside the warehouse.

**Test.** `DifferencesTest.outputHandsOnNoTrialThatHasLostOrChangedAFile`.
