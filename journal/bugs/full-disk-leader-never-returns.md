# A leader whose disk had been full never came back, and said that nothing was wrong

**Found by** an independent tester (a model), once in about 25 tries.

**Cause.** A thread dump showed it. The library's close waits until its applier has reached the commit index. The failed log is closed by then,
so the applier throws, and in its state of failure it loops without applying or ending. The standing changed only after the close.

**Fix.** The standing changes first. `Closing` watches the close, and stops an applier that has failed. That takes reflection: interrupting the
closing thread would leave the applier spinning on a core. Our first version stopped any failed applier. One that was closing the server itself then waited for its own end,
and kept the folder's lock; the script showed that once in 20 tries. Now only one that the close waits for is stopped.

**Test.** `ClosingTest`, which also shows that a comma in the folder's name works now. The library split that setting as a list, so such a cluster never started.
