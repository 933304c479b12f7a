# A leader whose log hung kept its workers

**Found by** an independent tester (a model), with a frozen file system that held both the coordinator's folder and its standard error.

**How it showed.** The leader handed over, and every run then failed for want of workers.

**Cause.** It logged "No longer leading" before it stopped its scheduler, and blocked there. Workers that hear a leader look for no other. Any other line could have held any other thread.

**Fix.** A coordinator's standard error is written by a thread of its own. The caller waits half a second at most, and not at all behind a write that is late.

**Cost.** A switch of threads for each line. A log that hangs loses the lines beyond 4,096 writes.

**Test.** `StuckLogTest`, with a full pipe.
