# After `recover --discard`, a total never went stale

**Found by** an independent tester (a model).

**How it showed.** A month's total was running when two other commits were discarded. A later correction of its night left it unmarked, and its reader published the old sum.

**Cause.** A run remembers the last turn that it has seen. The discarded runs' turns were given out again, so the correction seemed to have been seen.

**Fix.** A discard sends the running runs of its project back to the queue, where they take note of the turns anew.

**Cost.** They start again.

**Test.** `SeenNumbersTest`.
