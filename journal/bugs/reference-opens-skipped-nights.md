# The reference failed on a night that the run skips

**Found by** an independent tester (a model), as a lead.

**How it showed.** A report read a column that only later nights have, and its filter ruled the older ones out. The run was published, and `reckon reference` failed on an older night.

**Cause.** If the reference cannot copy all of a source, it copies the columns and rows that the run's plan reads. It still opened every file for that.

**Fix.** That second try opens only the published files that the plan has. Asking the catalog again with the filter would not do, since it remembers its first answer.

**Cost.** For such a source, the reference trusts the plan's choice of nights, as it already trusted its filter.

**Test.** `ChangedTablesTest.theReferenceMindsAMissingColumnOnlyInTheNightsThatARunOpens`.
