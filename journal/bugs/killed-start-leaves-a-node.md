# A killed `cluster start` left a node that `cluster stop` missed

**Found by** an independent tester (a model).

**How it showed.** `cluster stop` exited with 0 while a coordinator ran, and later starts failed at its port.

**Cause.** The process id was written after the node had started.

**Fix.** The detached shell waits for a line before it becomes the node, and the command sends that line after it has written the id. If the
command dies first, the pipe closes and the shell ends.

**Test.** `NodeProcessTest.aNodeWhoseIdWasNotRecordedNeverRuns`

A node that writes its own id was rejected: a `stop` can still come before that write.
