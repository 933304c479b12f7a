Superseded by [billing once by declaration](../billed-once.md).

# A retired night's files were billed again under another label

**Found by** an independent tester (a model).

**How it showed.** After `retire --forget`, a pipeline that leaves out its bills billed that night's very files again if any variable had another value, with exit 0.

**Cause.** For such a pipeline another value ended the comparison, since its anti join should find the rows. It cannot find those of a retired run.

**Fix.** Against a retired run, the same rows outweigh a variable, as they do for any other pipeline.

**Test.** `LabelsTest.aRetiredNightsFilesAreNotBilledAgainUnderAnotherLabel`.
