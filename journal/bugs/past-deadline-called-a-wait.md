# A deadline that had passed at submission was called a wait

**Found by** the fault harness's clients.

**How it showed.** The error said that the deadline had "passed while the run waited for" an earlier run or its plan.

**Fix.** It says that the run had not yet reached a leader. "Before the run was submitted" came first, and the fault harness showed it to be untrue of a
request that had waited for a majority.

**A submission that is told `Cancelled` after the cancellation was answered** came with this find. Tickets ended that: a new ticket never joins other work.
It remains for a client that polls without one while the cancelled submission is still being planned. Its request is, byte for byte, the next poll
of the client that was cancelled, which must not start the key again. The manual tells pollers to give a ticket.

**Test.** `PastDeadlineTest`.
