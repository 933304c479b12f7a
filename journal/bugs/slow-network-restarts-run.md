# On a slow network a run with `uuid()` started again from its input, or failed

- **Found by** an independent tester (a model).
- **How it showed.** With 1.2 MB/s for each of four workers, live workers were excluded as unreachable, an agreed choice counted as lost with both copies there, and the run started again.
  In the simulator a task could also use up its 24 attempts, moving from one slow link to the next.
- **Cause.** A link counted as alive only when a whole message of 1 MiB had arrived or been acknowledged within about 1.4 s. The leader could not tell a slow link from a cut one.
- **Fix.** While a message takes over 200 ms, its receiver notes each further part and tells the sender on the same connection. A complaint now says whether bytes still pass.
  A slow link is treated like a cut as long as that is cheap. It is waited for if its source is the last holder of a choice, or if the task has met twelve slow links already.
  A durable copy waits for a slow backup once the leader has been told and has let it go on.
- **Tests.** `SlowNetworkTest`, `FrameReaderTest.tellsOfABulkFrameOnlyWhileItArrivesSlowly`. The simulator's network now lets a message that is under way arrive in parts, as the real one does.

## What failed

- A patience that grows with measured acknowledgements would learn too late, since the first verdict falls before the first message is through.
- A sign of life on a second connection would cost a handshake for every pair of workers, just when a large cluster is overloaded. It was not built.
- Never complaining of a link on which bytes pass was built first, and passed the test of the bug. On real processes at 300 kB/s it took 193 s where 0.5.0 took 25 s, because 0.5.0
  ended up on one worker. Worse, one machine with a bad card would have been waited for instead of left out. `oneSlowMachineIsLeftOutAndNotWaitedFor` holds that direction.
- Waiting for the second slow backup without asking the leader took 73 s at 800 kB/s, against 19 s.
- With a limit of four slow links it took 128 s against 26 s, side by side.
