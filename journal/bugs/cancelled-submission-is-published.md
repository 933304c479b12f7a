# A cancelled submission was published by its own repeat

**Found by** the project's fault harness, and again in two forms by an independent tester (a model).

**How it showed.** `cancel` answered `failed`. The answer to the admission had been lost or late, so the client sent the same
request with the same ticket again, which started the key anew.

**Cause.** Only one leader's memory knew tickets, and it forgot an answer as soon as that was handed to the socket.

**Fix.** The ledger records what became of each of the last 1,024 submissions, named by a hash of ticket and body: the run that it
started or joined, or why it ended. A cancellation records the submissions that are still being planned in its own entry. A
repeat gets that outcome from any leader, and a new command starts the key again. A failed run stays readable by its id for 256
further restarts of keys; it used to answer 404. Other POSTs keep a sent answer for their 30 s.

**Tests.** `TicketsTest`, `AdmissionTest.whatAClientWasToldOutlastsTheLeaderAndTheWarehouse`,
`PendingPostsTest.anAnswerThatWasSentIsSentAgainWithoutTakingAPlace`.
