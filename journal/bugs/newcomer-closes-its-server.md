# A coordinator's server stopped while it replaced another

**Found by** `RepairTest`, once, on a busy machine.

**How it showed.** The newcomer logged errors just after it got its snapshot, stopped its ledger's server, and started it again some seconds later. The replacement succeeded.

**Cause.** A snapshot has the members of its time, which the newcomer is not among. If the leader's next message took longer than an election timeout, the newcomer stood for election,
and Ratis closes a server that does so without being a member.

**Fix.** A newcomer does not stand until it has caught up and its log names it, for 25 s at most. It votes as before. The library's public pause would leave it a candidate that never asks for votes,
so its clock is held through a private method, as an append holds it.

**Test.** `RestartTest.newcomerOutlastsASilenceAfterItsSnapshot`, which also guards that method against an upgrade.
