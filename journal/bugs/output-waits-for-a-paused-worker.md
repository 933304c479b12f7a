# `output` waited 42 s for a paused worker

**Found by** a developer (a model).

**How it showed.** The only worker was paused just before `output`.

**Cause.** The leader waited out the time limit of its question, long after it had given the worker up.

**Fix.** `WorkerReads` stops waiting once the worker is lost. Another worker, or the leader, then reads the files.

**Test.** `WorkerReadsTest`
