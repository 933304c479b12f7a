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

Time alone cannot tell a hung task from a long one, which is why [further machines](bugs/task-hangs-on-one-machine.md) waited 30 minutes and 15 hours.
Processor time can: a task and its DuckDB run on one thread. A worker reports a task whose thread has used under 30 ms in 30 s. A task that hangs on two
machines is now done on a third within 200 simulated seconds, and one that hangs everywhere ends its run after the hour.

Failing a run in which no task has *finished* for an hour would need no report, but would fail sound long tasks. So a task that loops for ever is still waited for.
The report has been tested in the simulator only, and not on a real mount that hangs.

## A store that cannot be reached

A check of the promises found that a store which refused connections for about three minutes failed the runs that were writing. A request gave up
after 20 s with an ordinary transient error, and the fifth such error of a task ended its run. Meanwhile `output` answered 422, which tells a script not to ask again.

The smallest change would have been to call this throttling. It was not built, for two reasons. A throttled task stays on its worker, so one machine with a cut
link to the store could hold a run. And a submission with a mistyped endpoint would wait for an hour in place of being refused.

So the failure has a kind of its own, `UNREACHABLE`: an error of the socket, a time-out, an unknown host, or a proxy's 502 or 504. It pauses the task as throttling
does, and does not count against it, but the task also moves to another machine. A worker that keeps failing so is excluded only while no task has failed so twice.
After that the outage is taken to be shared, and ever longer exclusions would outlast it. In the simulator, a run under an outage of 600 s ends within 630 s.
On a local cluster with MinIO, on a loaded machine, the store was killed under a writing run for 300 s. The run was published 9 s after the store's restart, with 48 attempts of its 4 tasks.

Reading the code showed one more hole. An upload in parts wrapped the store's error in an `IOException`, which lost its kind, so even throttling could fail a task with a large file.

The API answers 503 for a failure that comes of the store, and for any transient failure of a GET. A refused submission keeps its 422: the ledger
records that refusal under its ticket, so asking again would change nothing.

Left: a store that answers everything with 500, or takes connections and breaks off in a way that the JDK reports as a plain `IOException`, still counts as an ordinary error.

## The rules, as of 0.11.0

A task that the store turns away runs again after a pause, which doubles from 1 s to 16 s. A lost choice is drawn again only once
all of the run's input can be read, since the machines that return may bring the choice back.

| Fault | What to expect | What to do |
|---|---|---|
| A worker's process ends | It is noticed at once. Its partitions are spread over the others, and what is lost and still needed runs again. | Start it again. It joins the running run. |
| A worker is paused, cut off or destroyed | The same, after about a second of silence. If it returns, its work counts again. | Nothing |
| Many machines stall or go silent | The failure detector waits longer, up to ten seconds, so that a busy cluster does not redo its own work. | Look for overloaded machines. |
| A relay, a collector or a durable copy is lost | Blocks take another way, and the other holder makes a new copy. | Nothing |
| A task is slow | An idle worker runs a copy. While none of its stage has finished, that takes 15 s or more. | If the log keeps naming one worker, replace it. |
| Tasks hang on one machine | The same. Once every attempt of a task has used no processor time for 30 s, as on a mount that hangs, one more machine takes it. A task that keeps computing goes to a second machine when it is a minute late, to a third after 30 minutes, and to a fourth after 15 hours. | Check the disks and mounts of the workers that the log names. |
| A task hangs wherever it runs | The run [waits](../docs/promises.md#what-a-fault-costs), and `status` names the task. One that keeps computing is waited for without a limit. | Set `--deadline`, or `cancel` it. |
| Two live workers cannot talk | One end is [excluded](../docs/promises.md#what-a-fault-costs) after two or three seconds. | Mend the links that `status` names. |
| A link is very slow, or passes only small messages | The reader's task moves within seconds. If it happens again, one end is excluded for ten seconds, and longer each time. A slow link is waited for if it leads to the last holder of an agreed choice, or the task has met twelve. | Mend the link that the log names. |
| A block is dropped, repeated or damaged, or spilled rows, a copy of input or an output file that is not yet stored are damaged | Acks and checksums show it, and it is sent or made again. | If it recurs on one worker, check its disk. |
| The store is slow | Uploads queue, and few are copied. The run's status says when it waits only for the warehouse. | Give the store more machines. |
| An upload hangs or fails | Once the store has room, the worker sends the file through another gateway too. If that does not help, another worker runs the task again. The first upload to end counts. | Check the store. |
| The leader is lost | The next one asks the workers what they hold and are storing, and keeps it. The tasks of workers that it cannot reach run again. | Start it again, to keep a majority. |
| Most workers reach only other coordinators | The leader hands over within seconds. | Mend the network. |
| An agreed choice is lost with its copy | After 3 s its stage is drawn again, and every stage that depends on it runs again. The other choices and stages stand, unless the leader is lost just then. | Nothing |
| A worker's disk hangs while blocks arrive | Its waiting tasks move after a second or two, and it is excluded. | Check the disk of the worker that the log names. |
| A disk is full | Its worker is excluded for a while, and the task moves to another machine. If all stay full, the run fails within seconds and says so. | Free space, and submit the key again. |
| A machine lacks an input file, or may not read it | Other machines read it. The run fails, and names the file, once none can. | Mend the mount or the copy on the worker that the log names. |
| A task fails | Bad data fails the run at once. Too little memory fails it the second time, unless another attempt is still running. Other errors are tried five times, on other machines if there are any. A task that is lost with its worker again and again gets 24 attempts. | Do what the message says, and submit the key again. |
| No worker is up, no machine with some input file is up, or the store throttles | The run [waits](../docs/promises.md#what-a-fault-costs), and `status` says for what. | Bring it back. |
