# One patience under any leader

A passing fault should hold a run until its deadline, or else for an hour after its last progress. Five parts each kept that hour in memory.

| Way | Verdict |
|---|---|
| Log every progress, or log it once a minute | Rejected. Calm runs would add entries to the log. |
| Seed each of the five parts from the ledger | Rejected. A run that no part has begun, as while the warehouse is away, would still have no limit. |
| One watch over all open runs, which logs only that a run has stood still for 90 s, and that it moves again | Chosen. |

The watch acts two minutes after the hour, so that a part which knows the cause can name it first. It also gives each new leader that long for its workers to arrive.
Leaders that each last under 90 s never note anything.

## What is left

A submission without a deadline is still refused within 25 s if its warehouse is a folder that is not mounted, or if a store that holds only its input takes no connection.
A lost warehouse and a wrong address look the same, and the refusal tells the operator how to recover. Holding it would turn each such mistake into an hour's wait.
With a warehouse on S3 [it is held](bugs/outage-refuses-a-submission.md).
The hour of a submission that has not reached the ledger also starts again at each leader.

Until [admission took vouchers](bugs/run-waits-for-a-file-that-a-live-machine-has.md), a run waited for a lost machine if the only other copy of a large file is on a machine that missed its admission. Nothing records the bytes of the pinned copy, so
nothing can tell an equal copy from a stale or shorter one. These ways were weighed, and none was built then:

| Way | Why not |
|---|---|
| Read the late copy, or admit the run again by itself | It can bill a stale copy, though admission saw the corrected one. `LateCopiesTest` forbids that. |
| Fail the run, so that a repeat takes the late copy | Two machines that restart in turn would fail a run with hours to spare. |
| Hash every file at admission | Every night would read all columns of its input once more. |
| Take the sender's listed checksums as vouchers | This is exact, and the next step. It helps only runs with `--expect`. |
