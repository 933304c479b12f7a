Superseded by [billing once by declaration](../billed-once.md).

# Nights of earlier releases were billed again

**Found by** an independent tester (a model).

**How it showed.** A month that 0.2.0 had rolled up, after an edit; a retired night of 0.2.0; a night of 0.1.0 with a small Parquet file, whose key was also refused; a night of 0.3.0 that picked its day.

**Cause.** Roll-ups were not compared with old tables, and a deleted table counted as another night's. 0.1.0 knew small Parquet files by their footers. Any later night with a picked day excused all earlier ones.

**Fix.** Roll-ups are compared, a retired night asks for `--again` once, the digest of 0.1.0 is tried too, and only a run that has the old one's rows excuses it.

**Test.** `FormerDigestsTest`, `UpgradeTest`, `DoubtsTest.aVariableThatIsAddedAsAdvisedNeedsAgainOnce`.

## After 35 days

**Found by** the known issues of 0.7.0. A night of 0.2.0 that came in new files, with another count of rows, was compared for only 35 days. That limit is gone.

**Cost.** Every commit of such a series compares up to 64 runs of 0.2.0 for good, as it did in those days. Their tables are not read if the night's events are later than they are.

**What is left.** Only the last 64 such runs are compared, and of a table over 64 MiB only the times. To lift either limit would make every commit read all of the old tables; that was not built.

**Test.** `KnownFormerNightsTest.aNightIsStillADoubtAfter35Days`; the two limits are expected to fail there. Its pipeline now reads a variable, since only a key with another value lets the 63 later runs pass without their tables.
