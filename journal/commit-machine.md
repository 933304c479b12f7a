# The commit as one state machine

## The problem

`Publisher`, `Custody`, `Decisions`, `Survey` and `Recovery` blocked on the store and the ledger, on five threads and under a lock. The simulator could not run them.
Its coordinator published a run in the instant of its commit, with no logbook, store or failure. So its 10,000 seeds said nothing of the code
in which most of the `bug-*` entries on numbers and recovery lie, and trials and priorities were about to add states to it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the blocking code, and let the simulator switch its threads | Least change. But the lock, the timed waits and the clock all need a second implementation, and a seed replays only while no library starts a thread. |
| A record for each state, and one switch over states and answers | As the scheduler is written. A survey can begin inside an append, a void or a recovery, so every state needs its caller's too. The steps would no longer read in their order. |
| `CompletableFuture` on one thread | It wraps failures, swallows what a callback throws, and can be joined by mistake. A retry loop builds a chain as long as the outage. |
| Requests as sealed records, and steps chained by a small `Later` | Chosen. The protocol reads in its order, and each old method could be translated line by line. |

The cost is that a state is a pending continuation, which cannot be printed. What others need to know is in `Status`, an immutable record that the host gets before any request that follows from it.
Other threads read that, and never the machine: they ask while they hold the ledger's lock, which the machine takes too.

The lock became `OneAtATime`. Looks that wait for their turn are now shared, so a hung store no longer collects a thread for each caller.
The old tests of custody run unchanged on the machine, through a blocking wrapper, against real folders and MinIO.

Collecting waste, retiring, and the look for the files of old runs still block, outside the machine. They decide nothing, and ask it whether the warehouse is in step.

## Its speed

Each request now costs two changes of thread. In return the three looks before a commit (the logbook's end, the listing of places, the run's files) go side by side.
A look for the files counts only if it finds them all and is under 0.25 s old when the warehouse is known to be ours; otherwise it is repeated, as before.

Milliseconds from the last report to the second entry, for a run of one small file. Each figure is the median of 24 runs on a fresh cluster, old and new in turn, on a loaded machine.

| Warehouse | 0.9.0 | The machine |
|---|---|---|
| MinIO on the same machine | 55, 70 | 53, 66.5 |
| Of that, the looks | 14, 17 | 11, 11 |
| A folder | 21.5, 21 | 21.5, 28 |
| A folder, with 11 runs each | 25, 21 | 26, 26 |

So it gains a little where a request takes time, and in a folder it may have lost up to 7 ms, of a night of seconds. The new side also has this release's other changes to receipts, which we did not separate.

## What the simulator does to it

The store knows no terms. It writes an entry's number, and a key's place, once. A request can be late, fail, take effect and fail, or take effect up to 5 s after its failure and after its sender's death.
The store fails or hangs for one coordinator or for all, for up to 25 s. Between the steps of a commit, the leader is killed, paused or cut off, staging is lost, an operator makes the run void,
a higher run arrives, or the whole ledger is lost and recovered. A deposed leader goes on with its stale view.

At `98b048b7`, `Seeds 0 10000` fired 182,274 faults and broke no promise. 23,351 keys were published and 7,563 trials tried, runs lost their turn 2,142 times, and 122 keys were made void or lost with
both ledger and staging. Sixteen runs failed first for lost staging. Fifteen of them were trials that lost it between the look and their layout.
Such a trial now looks again and starts over, and none failed in the first 2,500 seeds after that.

Both failures of the first seeds that concerned the commit were mistakes of the new checks. One called a ledger sound between a recovery's `Bind` and its survey. The other began to wait for empty scratch while the store still hung.
An older planted fault, a report of a file that was never stored, no longer reached the checker, since the real commit looks for the file and starts the run again. That test now makes the store lie too.

## Planted bugs

Each was planted alone in the product's source. The number is that of the seeds which broke a promise or hung.

| Planted | Of 300 seeds | Of 1,200 sharper ones |
|---|---|---|
| A run becomes visible before its entry | 278 | |
| That entry already moves the series | 265 | |
| The second entry is left out | 260 | |
| A commit ignores missing files | 14 | |
| Lost files are never made again | 14 | |
| A step of unknown outcome is not repeated | 16 | |
| A void writes no marker | 7 | |
| A visible run can be made void | 4 | |
| A void run keeps its numbers | 4 | |
| A survey does not finish a void | 1 | |
| A recovery does not publish an entered run | 2 | |
| A recovery forgets a run that must stay committed | 1 | |
| A trial is committed like a real run | 160 | |
| A trial sees the real series | 4 | |
| A lower run is not sent back | 42 | |
| A survey does not confirm its term | 0 | 51 |
| `MarkPublished` is not repeated | 0 | 34 |
| A run that lost its turn keeps its execution's number | 0 | 13 |
| An old execution's refusal fails the run | 0 | 4 |
| A marker is not looked for | 0 | 2 |
| No survey follows a void whose entry is in doubt | 0 | 1 |

Six passed at first, so the faults were aimed better: a leader is cut off while its request is slow, the ledger turns commands away, a high run arrives during a commit, and a void meets more faults than other steps.
The 10,000 seeds above have those faults. The last two bugs are still found only rarely.

## What it leaves out

The model has a folder's rules: a manifest needs its files. So S3's late manifest that names lost files is left to `S3WarehouseTest`. Restored, swapped and damaged warehouses, amendments and
deadlines are tested only on real stores and processes.
