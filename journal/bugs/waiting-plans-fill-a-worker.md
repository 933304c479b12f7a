# The plans of waiting runs filled a worker's heap

**Found by** an independent tester (a model).

**How it showed.** A worker of 400 MiB ended after 32 sound runs of 15,000 files each had been submitted.

**Cause.** Every open run's plan goes to every worker, which kept it decoded until the run ended.

**Fix.** `RunPlans` keeps the packed plan, and holds the decoded one only by a soft reference. Packed plans beyond a 32nd of the heap go to
the scratch folder.

**Test.** `HeavyRunsTest.plansOfWaitingRunsMayExceedTheWorkersHeap`

Beginning only some runs was rejected, since a small or urgent run would then wait for large ones, and a worker can join with less memory.

**Cost.** When the heap is short, a task decodes its plan again. A worker whose disk is full keeps the packed plans in memory. The leader
still holds every open run's plan.
