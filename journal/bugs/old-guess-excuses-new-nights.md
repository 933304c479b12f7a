# A guess of 0.12.0 excused new nights after the upgrade

- **Found by** an independent tester (a model).
- **How it showed.** A stripped night that 0.12.0 had passed let later ones pass. An old skip at the renaming of an index let the old file bill the nights since again.
- **Cause.** To spare running pipelines a step, the unreleased fix took both for declarations.
- **Fix.** They count only for a run with a name that the pipeline lacks.
- **Test.** `IndexRulesTest.aNightThatAnEarlierReleaseOverlookedExcusesNoLaterOne` and `anOldSkipAtTheRenamingOfAnIndexDoesNotCoverAReturnToIt`
