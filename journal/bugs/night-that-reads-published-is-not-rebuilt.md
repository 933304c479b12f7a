# The claims of the manual's own night could not be rebuilt after a restore

- **Found by** an independent tester (a model).
- **How it showed.** `index adopt --input` refused both pipelines of the week. All later nights failed, and only `forget` was left.
- **Cause.** Any file that read `published/` was refused, since that had changed.
- **Fix.** `PastView` shows `published/` as it stood at the run's turn. If a run that it read is gone, the tables that depend on it are not compared.
  If the indexed table is one of them, the run must have recorded its count of keys.
- **Test.** `RebuiltClaimsTest.soDoTheManualsNightsAndCreditsAroundACorrection` and `IndexUpkeepTest.aNightThatReadsItsPredecessorsIsRebuiltAsItSawThem`
