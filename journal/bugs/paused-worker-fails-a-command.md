# One paused worker failed every command on the user's own cluster

**Found by** an independent tester (a model).

**How it showed.** Without `--cluster`, the repeat of a published run exited with 1 after 95 s.

**Cause.** Each command starts the nodes that are down, and then waited for all nodes. The script passed whenever the leader had not yet
noticed the pause.

**Fix.** A command waits only for the nodes that it has started. If one of those does not come up, it exits with 3, since it has learnt
nothing of its run. `cluster start` still waits for all.

**Test.** `OwnClusterTest`, which waits until the leader has lost the worker.
