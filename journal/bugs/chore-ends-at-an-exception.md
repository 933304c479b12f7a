# One exception ended a chore for the whole term

**Found by** a reviewer (a model), from the code.

**How it showed.** It was never seen on a real cluster. Queued runs would have waited for their plans until the next election.

**Cause.** The loops that watch for replanning, retiring and adoptions caught nothing, and those of the scrubber and the catalog only some exceptions.

**Fix.** `Threads.keepUp` logs whatever such a loop throws, and starts it again. Handing the leadership over was rejected, since a single coordinator cannot.

**Test.** `ThreadsTest` tests that helper. No test plants a fault in a real chore.
