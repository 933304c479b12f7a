# Nights of earlier releases were billed again

**Found by** an independent tester (a model).

**How it showed.** A month that 0.2.0 had rolled up, after an edit; a retired night of 0.2.0; a night of 0.1.0 with a small Parquet file, whose key was also refused; a night of 0.3.0 that picked its day.

**Cause.** Roll-ups were not compared with old tables, and a deleted table counted as another night's. 0.1.0 knew small Parquet files by their footers. Any later night with a picked day excused all earlier ones.

**Fix.** Roll-ups are compared, a retired night asks for `--again` once, the digest of 0.1.0 is tried too, and only a run that has the old one's rows excuses it.

**Test.** `FormerDigestsTest`, `UpgradeTest`, `DoubtsTest.aVariableThatIsAddedAsAdvisedNeedsAgainOnce`.
