# Start-up: the JVM's cache and the rehearsal

## The problem

A nightly cluster is often cold, and every command is a new JVM. On the first version a night of a million events took 5 to
7 s on a fresh cluster, naive, and 3.3 s by default, of which little was work: binding alone took 0.6 to 1.3 s cold against
0.15 s warm, and pinning 902 files 650 ms against 50.

## Options

All on a busy 32-core machine.

| Option | Measured | Verdict |
|---|---|---|
| Bouncy Castle off the class path | One ledger member leads after 2.8 s and 6.6 CPU s, against 2.7 to 3.5 s and 8.6 | Taken. Netty loads it wherever it is present, and its jars are signed. The JDK's `keytool` now makes the certificates. The version with it is `64ed7fe`. |
| JDK 25's ahead-of-time cache as well | 1.3 s and 4.1 CPU s | Taken |
| Planning a made-up pipeline when a coordinator starts, and running one when a worker does | With the cache, the first default run of a million events takes 2.0 s from submit to visible, and later ones 1.0 to 1.3 s | Taken. `cluster start` waits for the coordinators' rehearsal. |
| An archive that the JVM writes by itself at exit | Not measured | Nodes are killed rather than exit, and several clients would write one file |

The cache holds for one build and one JDK, so the release archive cannot carry it. The launcher records it at the first
call, which takes about 15 s and 83 MB. The recording plays coordinator, workers and client in one process on a made-up
pipeline, so that nothing is trained on the settlement job.

## A wrong guess

We took Bouncy Castle for free, since only one command called it. The cost was in every process that opened a socket.
