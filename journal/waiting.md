# A run waits until its deadline

## The problem

With a third of 132 real machines cut off for 40 s, a run of 0.8.0 failed after 28 s, nine minutes before its deadline. The scheduler had four
limits of its own: 15 s without a machine for a file, 30 s without workers, 45 s without a usable one, and 300 s without anything running. A throttled read
counted among a task's five failures, and three in a row excluded the worker. Each limit guessed how long the user would wait.

## What was built

One rule, `Standstill`, replaces the four. A run with a deadline has no other limit. Any other fails after an hour in which no attempt has computed or finished.
An hour outlasts a reboot or a failover of the network, and still frees the queue of numbering runs before morning. Throttled attempts are excused, and are no
movement, or a store that throttles for ever would hold the run for ever.

Simulated on 132 machines (`Experiments outages 132 3`), in seconds, with this change alone:

| | 0.8.0 | Waiting |
|---|---|---|
| A third cut off with the leader for 40 s | failed three times | 65, 67, 69 |
| All paused for 35 s | failed three times | 69, 75, 72 |

A calm night takes about 33 s. In the first row 13 s of work follows the scan, and cannot begin before the cut heals at 47 s.

- A lost choice restarted the run after 3 s, so a long pause of all workers would have lost the work after all. Those 3 s now count only while all input can be read.
- Parked tasks were tried at every tick, which would be too costly for an hour. They are now tried when a worker attaches.

## Tasks that hang

Time alone cannot tell a hung task from a long one, which is why [further machines](bug-task-hangs-on-one-machine.md) waited 30 minutes and 15 hours.
Processor time can: a task and its DuckDB run on one thread. A worker reports a task whose thread has used under 30 ms in 30 s. A task that hangs on two
machines is now done on a third within 200 simulated seconds, and one that hangs everywhere ends its run after the hour.

Failing a run in which no task has *finished* for an hour would need no report, but would fail sound long tasks. So a task that loops for ever is still waited for.
The report has been tested in the simulator only, and not on a real mount that hangs.
