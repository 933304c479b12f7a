# The kept rows of a spot check were not those that it found

**Found by** an independent tester (a model), in 0.18.0.

**How it showed.** A check with `WHERE random() < 0.1` reported a count and two rows. The rows that were kept had another count, and lacked those two.

**Cause.** They come from a second execution of the checks alone, which draws again.

**What was done.** No rows are kept of a check whose rows a random value chooses. That ends the wrong rows, but does not give the right ones, so it stays a known issue. The other checks of the run keep theirs, also if they only show a `uuid()`.

We weighed three ways to keep them, and built none:

| Way | Why not |
|---|---|
| The second execution inherits the draws | The workers drop a failed execution's blocks, and the plan of the checks alone has other stages, so nothing matches. |
| The first writes such a check's rows as a table | A failing check ends the run before its tables are whole, and a sound night would have to leave them out of its commit. |
| The report is made of the second draw | A spot check mostly finds nothing the second time, and the report would not say why the run failed. |

**Test.** `AfterAFailedCheckTest.noRowsAreKeptThatAnotherDrawHasChosen`. The one before it is expected to fail.
