# `run --deadline` waited for room beyond its deadline

**Found by** a reviewer (a model), from the list of promises.

**How it showed.** With 256 runs open, the command never ended.

**Cause.** The leader enforces a deadline only once it has taken the submission, and the client repeated it for ever.

**Fix.** The client stops at the first full answer after the deadline, with exit 1. That answer shows that the key has no run.

**Test.** `FullQueueTest`
