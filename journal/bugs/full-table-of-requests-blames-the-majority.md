# With 256 requests under way, `run` reported no majority

An independent tester (a model) found it. It gave up after 20 s with exit 3, at a sound cluster.

**Cause.** The 503 lacked `queue_full`, so the client counted it as silence.

**Fix.** The answer has that field, and the client waits for room.

**Cost.** Other commands wait there too. `cancel` and the revocation of a token need no room.

**Test.** `PendingPostsTest.aRequestBeyondTheLimitIsToldToWaitForRoom`.
