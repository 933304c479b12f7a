# A leader whose disk had been full never came back, and said that nothing was wrong

**Found by** an independent tester (a model), once in about 25 tries.

**Cause.** A thread dump showed it. The library's close waits until its applier has reached the commit index. The failed log is closed by then,
so the applier throws, and in its state of failure it loops without applying or ending. The standing changed only after the close.

**Fix.** The standing changes first. `Closing` watches the close, and stops an applier that has failed. That takes reflection: interrupting the
closing thread would leave the applier spinning on a core. The script then showed a second form: a server that had failed kept the folder's lock, so
no later one could start. The member now waits for its division to close, and releases the lock itself.

**Test.** `ClosingTest`, which also shows that a comma in the folder's name works now. The library split that setting as a list, so such a cluster never started.
