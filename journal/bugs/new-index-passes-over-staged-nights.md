# A new index passed over nights that billed from published tables

An independent tester (a model) found it in 0.18.0. January's nights had numbered a published load. February's first night with an index billed one of their shipments again.

**Cause.** A run without input files was guessed to be a roll-up.

**Fix.** The guess is gone, both where a run is found and where a night that has passed it excuses it.

**Cost.** A roll-up with one of a pipeline's table names must be skipped.

**Test.** `IndexRulesTest.aNewIndexNeedsTheClaimsOfANightThatReadOnlyOtherRuns`.
