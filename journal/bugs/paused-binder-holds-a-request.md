# A paused binding process held a request for ever

- **Found by** a reader of the code (a model). A test then showed it.
- **How it showed.** After `SIGSTOP` to an idle binding process, the next binding never ended.
- **Cause.** The process watches itself, and a paused one watches nothing. Its parent waited on the pipes without a limit.
- **Fix.** The parent looks at the child's processor time each second while it waits for it, and kills it after 15 looks without a change. The job is then done again once.
  A busy machine still gives the child some time, and a parent that is paused along with it takes no looks.
- **Two races, from reading.** The repeat took any idle process, which may be paused or dying too, and now starts a new one.
  `Process.destroyForcibly` closes the pipes under a thread that may be about to use them, so the parent now only sends the signal. We found no other cause for [the earlier hangs](retiring-a-binder-hangs-planning.md).
- **What lost, on paper.** A heartbeat from the child falls silent during a long collection or a slow start.
- **Cost.** One sleeping thread for each binding process. Where the system does not tell a child's processor time, nothing changes.
- **Tests.** `BindersTest.pausedProcessesAreReplacedAndTheJobDoneAgain`. `aProcessIsEndedThoughTheCommonPoolIsTaken` waited for only one thread of the pool to be taken, and now waits for all.
