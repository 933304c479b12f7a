# Many modest statements were refused for their memory

- **Found by** an independent tester (a model), within half an hour of [the limit](../binding-in-a-process.md). No release had it.
- **How it showed.** 100 tables that each clean 200 columns were refused at line 70. So was one cube of ten columns with 16 statistics, which needs 2.3 GB.
- **Cause.** Growth was measured over the whole pipeline, and the serial collector grew the heap without collecting: 45 of 968 MB were live.
- **Fix.** Garbage is collected between statements. Each may add 3 GiB, and all together twice that. Time is that of the binding thread, so the collector and other statements' checks are not charged.
  It is 30 s again, as the manual had always promised; we had lowered it to 20 to refuse sooner.
- **Test.** `BindersTest.manyModestStatementsDoNotAddUp`
- **Cost.** A runaway takes up to 3 GiB and 30 s before it is refused, and more large cubes get as far as the leader's planner.
