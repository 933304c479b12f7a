# A late file changed the types of a queued run, or failed it

**Found by** an independent tester (a model).

**How it showed.** A Parquet file with a DOUBLE came while a run waited. The run did not read it, but `kg // 4` stopped cutting. Half a gzip file or a
`._COPYING_` failed the run.

**Cause.** The second planning surveyed the whole folder, and dropped the late files only after they had been opened and had voted.

**Fix.** The pinned paths go with the survey, and a glob matches no other. Each machine is asked only about its pinned copies.

**Test.** `RunListingTest.aLaterPlanNeitherOpensNorJudgesWhatCameSince`.
