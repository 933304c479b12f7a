# A worker that was killed while it wrote a table never started again

**Found by** the random fault harness, at seed 740303: after all workers were killed and started, one stayed alive and silent, and never joined. Releases 0.5.0 to 0.7.0 have it.

**Cause.** Some tables are written through a named pipe in the worker's scratch, which a kill leaves behind. The next start empties the scratch with a library call that opens each file
to clear its read-only flag, and opening a pipe waits for a writer. The same call could hang a stop, and the harness's own wipe.

**Wrong guess.** That the machine, with a load of 200, was merely slow. The worker's folder still had the pipe, and a thread dump of that one call showed it in `open`.

**Fix.** Every folder in which tasks may have run is deleted through `Folders`, whose call opens no file.

**Test.** `WorkerNodeTest.aWorkerThatWasKilledWhileItWroteATableStartsAgain`, which timed out before.
