# `retire` was refused for a report that does not read the run

**Found by** an independent tester (a model).

**How it showed.** While a report waited for a first night, `retire` of any run said that its pipeline reads `published/*/*/*.parquet`, and advised `--forget`, which also passes over real readers.

**Cause.** A run without a plan keeps its place in the queue by a last path that stands for anything. The rule for retirements took that for a path of its SQL.

**Fix.** It asks only for the paths of the SQL, which are all known at admission.

**Test.** `UnplannedTurnsTest.itStandsInTheWayOfARetirement...`.
