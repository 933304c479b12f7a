# One coordinator's wrong clock dated the invoices

- **Found by** an independent tester (a model).
- **How it showed.** The leader's clock was 26 hours ahead. A night that bills by `now()` was published with a later date, and with a shipment that was not due.
- **Cause.** Admission took the leader's time, and compared it with nothing.
- **Fix.** `AgreedTime` asks the other coordinators for their clocks, and gives the leader's time only if most are within five minutes of it. That is the bound that the manual already set for CSV files. If most agree with each other instead, the leader hands over. Otherwise the client is told the clocks, and asks again. An agreement holds for ten minutes, unless the leader's clock jumps against its monotonic one.
- **What lost, on paper.** Taking the median without handing over leaves the wrong clock to judge deadlines. Asking over the workers' port would make admission depend on a link that the ledger does not need.
- **What remains.** Until a submission comes, such a leader still judges deadlines and the age of trials by its own clock.
- **Cost.** One round trip to the nearest majority, at most every ten minutes. While one of three coordinators is down and the other two disagree, no run is admitted. The coordinators' own protocol has version 9.
- **Tests.** `AgreedTimeTest`. Real processes with a wrong clock were tried only by the tester's script.
