# A deposed leader's late message cut committed entries from a follower's log

**Found by** an independent tester (a model), under random load with a flapping link.

**How it showed.** The follower still said that it was ready. At the next loss of one coordinator no leader could be elected.

**Cause.** Ratis 3.3.0 checks an append's term under its lock, waits outside it for the member's own election to end, and then appends
without checking again. By default it also queues the append on a chain of futures, which one failure breaks for good. A vote can pass an append in both places.

**Fix.** The gate hands Raft's messages to the library one at a time, and the chain is switched off, so the check and the append are one step. To
keep that wait short, a member stops waiting for votes as soon as it is no longer a candidate.

**Cost.** A heartbeat can wait behind an append, which only queues its write. From pausing the leader to the next answer took 0.42 to 0.73 s in five
tries, and 0.44 to 0.76 s before, side by side on a loaded machine.

**Test.** `GateTest.lateAppendEndsBeforeTheNextLeadersMessageIsLookedAt`.
