# In a long queue all runs began and none ended, until the workers died

**Found by** a developer (a model), with 256 open runs on three workers of 400 MiB.

**How it showed.** Two of 256 runs were published in 140 s, and all three workers then ran out of heap. Without any fault, 60 runs of 15,000 files ended a worker in one try of two.

**Cause.** A busy worker was given one task ahead only by a run with plenty of tasks for it. Later runs always had plenty, so no slot was ever
free, and the last task of each earlier run waited for all of them. A worker keeps the report of every finished task until its run ends, with one entry
for each file. Its heap held 217,000 of those entries.

**Fix.** Once any run keeps a worker busy in that way, every run may queue a task there, in the usual order. A run that is alone is scheduled as before.

**Test.** `ManyRunsTest.aRunsLastTasksDoNotWaitForTheFirstOnesOfAllLaterRuns`. Before the fix, the first quarter of its runs took 44 s of 51 s.

We had blamed [the plans](waiting-plans-fill-a-worker.md) alone. A histogram of the heap showed the reports.
