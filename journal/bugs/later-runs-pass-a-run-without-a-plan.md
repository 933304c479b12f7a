# Later runs passed a night that had no plan yet

**Found by** an independent tester (a model).

**How it showed.** A night waited for the first publication of its rates, while an unrelated `low` backfill was open. A later report was published without that night, and the next night took the lower numbers.

**Cause.** To stay behind all earlier runs, a run without a plan took the lowest rank among them. Later runs of its own priority then stood ahead of it.

**Fix.** It keeps its rank, and lends it to the earlier, lower runs that it may need: those that write under one of its paths, declare a new index or have no plan either, and those that these wait for.
The line stays one order, so no runs can wait for each other in a circle.

**Weighed.** Lending the rank to all earlier runs is simpler, but tonight's bill would then wait for every backfill. Letting it wait for lower runs without lending its rank can deadlock:
the lower run waits for a later one that numbers, which waits for the run without a plan.

**A regression.** Another tester (a model) queued two backfills of 100 nights and one such report, and the leader stopped answering. Lending compares each lower run with each needed one, and the line was
built anew for every question about a queued run, under the ledger's lock. It is now kept until the open or published runs change. Asking about all 201 runs allocated 41 GB before, and 0.2 GB after.
I had guessed 0.1 GB: building one such line is still quadratic, and each change to that queue pays for it.

**Cost.** Like any other run, it now goes ahead of lower runs that it does not need.

**Test.** `UnplannedTurnsTest`, of whose first four cases three failed before. Its random queues also passed once with 40,000 seeds.
