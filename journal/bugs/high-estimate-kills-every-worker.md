# An estimate that was far too high killed every worker

- **Found by** an independent tester (a model).
- **How it showed.** A join of 2 million rows was expected to give 10 billion. Stages got about 8,000 tasks each on two workers, whose heaps filled with empty blocks until both exited.
- **Cause.** `Sizing` allowed 50,000 tasks on any cluster. An exchange has a block for each producer and partition, and a block without rows cannot go to disk.
- **Fix.** Memory may raise the number of partitions only until its square, at 200 bytes a block, is 2% of the workers' memory: about 320 on two workers of 500 MiB, and 12,500 on 500 of 3 GiB. Leaving out empty blocks was not tried: they are how a consumer knows that a producer is done.
- **Cost.** An estimate that is right, and above about 16 GB on those two workers or 4 TB on those 500, now gives larger partitions, which may spill.
- **Test.** `SizingTest`
