# A slow trial was deleted the moment it ended

**Found by** an independent tester (a model).

**How it showed.** 32 later trials had ended meanwhile.

**Cause.** The latest 32 were counted by admission.

**Fix.** They are counted by their ends. The ledger lacks the end of a failed trial, so a new leader places those by admission.

**Test.** The simulator's `PrioritiesTest.aSlowTrialIsTheLatestWhenItEnds`.
