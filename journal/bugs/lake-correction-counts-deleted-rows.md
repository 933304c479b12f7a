# A lake's correction counted rows that were deleted there

- **Found by** an independent tester (a model).
- **How it showed.** Spark had deleted one of two rows by a delete file. The correction said that it had deleted two.
- **Cause.** It counted the rows of the data files.
- **Fix.** `RunFiles` counts no file to which a delete file may apply.
- **Cost.** Delete files are not read, so one that spans several files refuses the correction even if it spares this run's rows.
- **Test.** `LakeTargetTest.aDeleteFileBesideTheOldRowsHoldsACorrectionUp`.
