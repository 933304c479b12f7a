# A run whose record of input was lost could never be made again

**Found by** an independent tester (a model). The warehouse was restored from a backup that was older than the last commit. That run's
input was untouched, but every try failed for want of `.reckon/input-….bin`, and only `void` was left.

**Cause.** The record lies only in the warehouse, and is written just before the commit.

**Fix.** Without it, the files must still have their pinned fingerprints and times or ETags, as for a first execution. What the new
execution read then becomes the record.

**Test.** `LostStagingTest.runsAreMadeAgainWithTheSameNumbersAlsoByANewLeader`.
