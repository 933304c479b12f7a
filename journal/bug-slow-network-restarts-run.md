# On a slow network a run with `uuid()` starts again from its input (open)

- **Found by** an independent tester (a model).
- **How it showed.** With 1.2 MB/s for each of four workers, live workers were excluded as unreachable, an agreed choice counted as lost with both copies there, and the run started again.
- **Cause.** A link counts as alive only when a whole message of 1 MiB has arrived or been acknowledged within about 1.4 s.
- **Fix.** None yet. The failure at 0.4 MB/s came from [the backups](bug-durable-blocks-fail-run.md), and the restarts remain.
- **Test.** `CostlyFaultsTest.aSlowButSoundNetworkLosesNoChoice`, expected to fail

A patience that grows with measured acknowledgements would learn too late, since the first verdict falls before the first message is through. What is left to try is a sign of life on another connection, or from the bytes of a partial message.
